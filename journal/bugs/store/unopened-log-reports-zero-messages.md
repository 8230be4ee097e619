# A log that could not be opened reported 0 messages

- **Found by** the recorded load, seed 88110, which a model ran: `messageCount` fell to 0 after a restart, with `syncState=unknown`.
- **Cause.** The count is a function of the files that cannot be opened, and the field had no value for an unknown count.
- **Fix.** `messageCount` and `floorOffset` are null in `/v1/status`, `/metrics` omits the sample, and the dashboard shows `?`. The library's
  fields are primitive and released, so `ChannelProgress.isLogUnreadable` marks them.
- **Rejected.** A copy of the count elsewhere would be stale after a kill, unless each delivery waited for a second sync.
  Null during the rebuild of an index: that follows an ordinary restore, and programs rely on the documented 0.
- **Cost.** An HTTP client must expect null while a log fails to open.
- **Tests.** `UnreadableLogStatusTest`, and `storage/unopened_log_reports_zero_messages`.

# After a kill, a log that could not be opened failed every read of the device stream

- **Found by** the author of the fix of [an earlier bug](unopened-log-stops-device-stream.md), a model, as its limit. A real node answered 500 `store_failure`.
- **Cause.** The replay of the order's records after its checkpoint read each message again, to rebuild the held runs.
- **Fix.** While an unopened log's offsets are consecutive in the order, none of its messages was held, so the records alone give the scan
  position. The first step after the log opens checks that position's prefix hash.
- **Cost.** None.
- **Left open.** The replay still fails if a message of that log was overtaken since the checkpoint, because only the log names its author.
  A reader cannot pass a record of that log: other cursors depend on the stored order, and skipping would be a gap.
  `StoreFaultStreamTest.deviceStreamPassesRecordOfLogThatCannotBeOpened` is expected to fail.
- **Tests.** `StoreFaultStreamTest.deviceStreamResumesAfterKillWhileReplayedLogCannotBeOpened`, and `storage/unopened_log_stops_order_replay`.

# A short read error at the start left the node read-only

- **Found by** a tester, a model: `storage/short_read_error_stays_read_only`.
- **Cause.** The first read error in `outbox`, `state` or `wal` made the store read-only, and nothing opened it again.
- **Fix.** The opening is retried for 10 s. After that, `baltic node run` tests the files every 5 s, and restarts its node in the process once they are readable and the file system is writable.
- **Rejected.** Making the open store writable: the protocol has by then built its order, watermarks and evidence from an incomplete state. Renaming the file, as for a channel's state:
  new posts would overtake the unread ones.
- **Left open.** An application that embeds the library must restart its node after a longer fault.
- **Cost.** A node with a lasting error serves 10 s later.
- **Test.** `ReadOnlyStoreTest.openingRetriesAReadError`; only the script covers the restart.

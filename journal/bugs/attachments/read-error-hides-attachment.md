# A read error hid an intact attachment (fixed)

- **Found by:** A model as a tester, with `storage/read_error_hides_intact_attachment`.
- **Showed as:** After 1 s of read errors, gets at the last holder failed until a restart, and `storedBytes` was 0. A cached copy was deleted.
- **Cause:** A repair kept the result of its one scan. A download that had found no block deleted its file.
- **Fix:** `BlockRescan` reads the missing written blocks again with a backoff, for each new demand and before a status. A file is deleted only if no block of it is written.
- **Cost:** One read of the missing blocks for each attempt.
- **Test:** `AttachmentRepairTest#lastCopyIsReadableAfterAReadError`, `AttachmentSavingTest#authorCountsItsCopyOnceAReadErrorHasEnded`.

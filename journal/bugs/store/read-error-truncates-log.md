# A read error at an opening truncated the log

Found by a tester, a model: `scripts/bugs/storage/read_error_truncates_log.py`.

Reads of a holder's channel files failed for 3 s during its start. Its segment then shrank from 13,255 to 413 bytes.

**Cause.** `Disk.readIntactPrefix` turned EIO into the end of the file, so recovery took the whole log for a torn tail. `Files.exists`,
`File.length` and `File.list` hid errors in the same way.

**Fix.** That method is gone: a failed read throws `UnreadableFileException`, and only `NoSuchFileException` means absence. The opening fails
and is retried. Derived files may still be unreadable for good, so two fallbacks remain, and neither decides where a log ends:

- Without its `.index`, a segment is scanned, and for 10 s the opening fails unless the scan explains every byte. Then that file counts as lost,
  since a bad sector in it and a torn tail would keep the log closed for good.
- Without `checkpoint` or a run, the index is rebuilt. The unread `checkpoint` is deleted only once the rebuild has succeeded.

**Cost.** A bad sector among the last, unindexed records keeps that channel closed [for 10 s](bad-tail-sector-stops-channel.md).

**Tests.** `ReadErrorTest.failsOpeningOfUnreadableLogAndChangesNoFile`, `cutsNoRecordsBehindDamagedHeaderWhileIndexFileIsUnreadable`.

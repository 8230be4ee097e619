# A bad first sector in an unindexed segment kept a log closed

Found by the storage tester, a model: `scripts/bugs/storage/bad_first_sector_stops_channel.py`.

After a power loss, `.index` was empty and the segment's first sector unreadable. The channel and the device stream failed permanently.

**Cause.** `LogRecovery` took a replayed record as its only evidence that a read error was confined to one file. A new segment would also have
had the unreadable one's name. With a predecessor, `hasSyncedRecord` threw before any timeout had started.

**Fix.**

- `ReadErrorTimeout` writes, syncs and reads a probe file in the log's directory. The 10 s run only while that succeeds.
- `UnreadableSegments` then renames a last segment, and an empty one takes its position. A later opening undoes that if the file is readable and
  nothing has been appended. Only the pruning of that position deletes the file.
- If it is unknown whether the last segment was synced, its predecessor is synced and replayed as sealed, so that no record is truncated.
- One sector also overlaps both descriptors of a file of 4,097 to 4,111 bytes, which the size limit had missed.

**Cost.** One sync for each failed opening. After an append, the renamed records can come only from peers. The log still stays closed while a
full disk refuses the probe, or while both ends of a longer, incompletely indexed segment are unreadable, which takes two bad sectors.

**Tests.** `ReadErrorTest.replacesSegmentWhoseFirstRecordStaysUnreadable` and `restoresRenamedSegmentThatIsReadableBeforeAnyAppend` fail
without the fix. `renamesNoSegmentWhileAllFilesStayUnreadable` passes before and after it.

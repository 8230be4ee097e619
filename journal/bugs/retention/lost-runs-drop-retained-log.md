# A pruned log depended on files that were documented as derived

Found by a tester, a model: `scripts/bugs/storage/lost_runs_drop_retained_log.py`.

Under retention, a holder lost its `.run` files. It deleted `floor`, and served none of the 20 messages in its intact segment.

**Cause.** `floor` named a run with the feeds' floors. Without it the replay had no predecessor for any record, and dropped them all.

**Fix.** `FloorFiles` writes the feeds and the proof of the policy into the file itself, and never deletes it. There are two copies, `floor` and
`floor.segment`. The second one's name puts it among the segments of a backup, and makes `*.segment` alone a complete log. A missing copy, or one of
format 3, is written again after the opening; until then the old file and its run stay.

Rejected: taking missing leading segments for pruned ones, which would announce a floor for unexpired messages; and starting a feed at
its first record's previous hash, which lacks the author's credential and the offsets.

**Cost.** Two files of about 270 bytes for each pruned feed, and one checkpoint for each new policy.

**Tests.** `FloorFilesTest.keepsRetainedMessagesAndProofWithout`, `migratesFloorOfFormat3AlsoAfterFullDisk`.

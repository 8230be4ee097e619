# A power loss left a hole in an index file below the checkpoint

Finding J of the [closing runs](../../measurements/closing-runs.md), seed 2000000000002. A power loss zeroed an unsynced sector of an `.index`.
After later damage to the segment's copy of that header and the loss of the checkpoint, a rebuild dropped 247 messages, and their offsets changed.

**Cause.** Recovery repairs the entries after the checkpoint, and checks only the file's length for those before it. Nothing had synced them:
`ActiveSegment` synced the file once in 2 MiB of records, and not when it sealed the segment.

**Fix.** An entry that a checkpoint covers is synced. `CheckpointWriter` syncs the index files of the newly covered segments before it writes the checkpoint.
`ActiveSegment` syncs at once the entries that it writes late, after a recovery or a failed append, because a checkpoint may already cover them. No format changes.

| Option, by reasoning only | Why not |
| --- | --- |
| Verify the entries at each start | Start time would grow with the messages. |
| Verify and rewrite `.index` in the daily check | It leaves the hole for up to a day. It would complement this fix: see the limits. |

**Cost.** Two syncs for each segment that a checkpoint newly covers, in the thread that writes the checkpoint, and one at a start that completes an index file.
Commits are unchanged. The time was not measured.

**Limits.** A hole that an earlier release left, or that later damage makes, is repaired only by a rebuild. So is one from a power loss between a late write and its sync,
or after a failed sync, which does not stop the checkpoint because pruning needs it. In each case offsets change only if the segment's header and the checkpoint
are lost too, and readers are told.

**Tests.** `IndexFileSyncTest.keepsOffsetsAfterPowerLossBelowCheckpoint`, with one and with several segments, and
`keepsOffsetsAfterPowerLossInIndexFileCompletedBelowCheckpoint`. All three cases had 0 of 20 messages before the fix; the last still failed with the checkpoint's sync alone (a4a36360). The failed append has no test of its own.
The seed was not run again: later timing already hid the fault.

# A restart undid the sealing of a segment

Found by a tester, a model: `scripts/bugs/retention/restart_forgets_segment_rollover.py`.

Devices that stopped every night served a message after 8 days under a 1-day policy.

**Cause.** Pruning seals the active segment, but its successor had no file until its first record, so a restart continued the old one.

**Fix.** `LogWriter.sealSegment` creates the empty file. It costs nothing.

**Test.** `PruningProgressTest.keepsSegmentSealedAcrossRestart`.

# A backup had the index from before a pruning, and the segments from after it

Found by a tester, a model: `scripts/bugs/operator/hot_backup_pruning_stall.py`.

The restored node took the pruned segment for damage, could not read the retained messages, and fetched them again without end.

**Cause.** Nothing among the segments told a pruned one from a lost one.

**Fix.** [`floor.segment`](lost-runs-drop-retained-log.md) is copied with the segments, and an opening rebuilds the index if that floor is above the checkpoint's.
This needs no peer, so it also holds for a restored sole holder. The cost is one rebuild after such a restore, or after a crash within a pruning.

**Test.** `FloorFilesTest.restoresCopyThatSpansAPruning`.

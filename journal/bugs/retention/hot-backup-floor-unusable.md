# A backup across a pruning had no usable floor

Found by a tester, a model: `scripts/bugs/operator/hot_backup_floor_unusable.py`.

The runs were copied before a pruning and `floor` after it. The restored node had none of its 10 retained messages.

**Cause and fix.** `floor` named a run that the copy lacked. It is [self-contained now](lost-runs-drop-retained-log.md).

**Test.** `FloorFilesTest.restoresCopyThatSpansAPruning`.

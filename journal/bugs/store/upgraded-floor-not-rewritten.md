# A floor of format 3 was rewritten only at an opening

Found by a tester, a model: `scripts/bugs/operator/upgraded_floor_not_rewritten.py`.

A pruned store was upgraded on a full disk. Its floor still needed a run 30 s after space was freed, and the loss of the runs dropped 10 messages.

**Cause.** [The migration](../retention/lost-runs-drop-retained-log.md) was attempted once.

**Fix.** A failed checkpoint is repeated every 10 s while the floor's files are outdated, which also finishes a failed pruning.

**Test.** `FloorFilesTest.migratesFloorOfFormat3OnceDiskHasSpaceAgain`.

# The first start after the upgrade could stop all syncs

A model saw `ReleasedFeaturesTest` time out in 2 of 400 runs. A loop with a thread dump repeated it in three of three processes, after 3 to 738 starts.
It was a regression of [the self-contained floor](../retention/lost-runs-drop-retained-log.md).

**Cause.** `OpenLog`'s constructor, on a disk thread, scheduled the rewrite of an old floor on the protocol thread. That task could run before `DiskChannelLog` had
assigned its log. The `NullPointerException` left the committer inside a round, so no post was stored again until a restart.

**Fix.** The constructor schedules nothing. Its owner calls `startUpkeep` after the assignment, also after a recovery. **Cost.** None.

**Test.** `ReleasedFloorOpeningTest`, whose executors run each task at once.

# A needless 410 after the upgrade

Found by the floors tester, a model, as a regression of [floor-reasons.md](../../decisions/floor-reasons.md).

A device that had joined after a feed was wholly pruned told its readers of a gap at its first comparison after the upgrade.

**Cause.** Comparisons now name such floors, and only a first opening covered them.

**Fix.** On an upgraded store, an unknown feed's floor is no gap if the current policy had ended it before the clock of the log's first record. That costs one index read for each such floor.

**Limit.** A log that has pruned its own first record has nothing that shows when it began, so it cannot tell this case from a long absence. It reports one gap, which is the safe answer.

**Test.** `FormerHistoryTest#marksGapOfUnknownFeedAfterUpgradeOnlyIfLogBeganBeforeItEnded`.

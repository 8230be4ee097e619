# Each pruning of a large archive was cancelled

Found by a tester, a model: `scripts/bugs/retention/large_archive_never_pruned.py`.

A phone with slow flash kept all 163 MB of an expired, unfollowed channel.

**Cause.** `LogPruner` closed an archive after 5 s, and the pruning was one step that then began again.

**Fix.** Neither the pruner nor `DiskStore.closeLog` closes a log that is pruning, and a pruning proceeds in durable steps of four segments.

**Cost.** One checkpoint for each 128 MB, and a reader that is that far behind is told of each step.

**Tests.** `PruningProgressTest.finishesPruningOfReleasedLogAndThenClosesIt`, `keepsFirstStepOfInterruptedPruning`.

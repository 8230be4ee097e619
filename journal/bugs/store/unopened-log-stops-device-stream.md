# A log that could not be opened stopped the device stream

- **Found by** the author of the fix of [an earlier bug](unopenable-file-stops-node.md), a model, as the cost of that fix.
- **Cause.** Each step of the merge read the floor, the length and the prefix hash of every followed channel, and failed with the first.
- **Fix.** `StoreStreams` notes the unopened logs before each step. The merge gets no message of them and holds their dependents. A reader that
  does not follow ends with `damaged`, and the opening of the log wakes the others. The prefix is checked in the first step after it.
- **Cost.** A reader may be told of a pruning once more, because the count in its cursor lacks that channel's floor.
- **Left open.** A reader whose next record is in that channel waits, since skipping it would be a gap. For the replay after a kill, see
  [its entry](unopened-log-stops-order-replay.md).
- **Test.** `StoreFaultStreamTest.deviceStreamHoldsOnlyDependentsOfLogThatCannotBeOpened`.

# A log that could not be opened stopped the device stream

- **Found by** the fixer of [an earlier bug](bug-unopenable-file-stops-node.md), a model, as the cost of that fix.
- **Cause.** Each step of the merge read the floor, the length and the prefix hash of every followed channel, and failed with the first.
- **Fix.** `StoreStreams` notes the unopened logs before each step. The merge gets no message of them and holds their dependents. A reader that
  does not follow ends with `damaged`, and the opening of the log wakes the others. The prefix is checked in the first step after it.
- **Cost.** A reader may be told of a pruning once more, because the count in its cursor lacks that channel's floor.
- **Left open.** A reader whose next record is in that channel waits, since skipping it would be a gap. After a kill, so does the replay of the order if
  that channel has records after its checkpoint, and with it every reader.
- **Test.** `StoreFaultStreamTest.deviceStreamHoldsOnlyDependentsOfLogThatCannotBeOpened`.

## `messageCount=0` for such a log

The recorded load, seed 88110, saw this once, with `syncState=unknown`. The count is a function of the files that cannot be opened. A copy
elsewhere would be stale after a kill unless each delivery waited for a second sync, and the released field is a number. The status does mark
the case: the channel is in `uncountedChannels`. `baltic status` now prints `?` for its messages, and `doctor` says that the log is not open
(`DoctorChecksTest.reportsNoMessageCountForLogThatIsNotOpen`). The field in `/v1/status` is still 0: that stays open,
and `storage/unopened_log_reports_zero_messages` shows it. Neither remedy was built.

# upgraded_empty_log_gap

- **Found by** the floors tester, a model, after the changes of [floor-reasons.md](../../decisions/floor-reasons.md).
- **Effect.** A device that was upgraded with an empty channel resumed at an author's sixth post without a 410.
- **Cause.** The missing state key of a first opening made the channel count as newly followed.
- **Fix.** No channel counts as new in the first minute on an earlier store with messages. A real first follow in that minute may get one 410.
- **Test.** `FloorReasonTest#marksGapInEmptyChannelThatEarlierReleaseHasFollowed`.

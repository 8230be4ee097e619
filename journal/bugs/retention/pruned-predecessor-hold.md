# pruned_predecessor_hold

- **Found by** a tester, a model: `scripts/bugs/order/pruned_predecessor_hold.py`.
- **Effect.** The device stream held a message for a pruned predecessor.
- **Cause.** No comparison named a feed without messages.
- **Fix.** Rule 3 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#learnsFloorOfFeedWithoutMessagesFromPeerThatNeverHadThem`.

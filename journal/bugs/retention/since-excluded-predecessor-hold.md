# since_excluded_predecessor_hold

- **Found by** a tester, a model: `scripts/bugs/order/since_excluded_predecessor_hold.py`.
- **Effect.** The device stream held a message for an excluded predecessor.
- **Cause.** No comparison named a feed without messages.
- **Fix.** Rule 3 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#learnsFloorOfFeedWithoutMessagesFromPeerThatNeverHadThem`.

# since_steps_exhaust_branches

- **Found by** a tester, a model: `scripts/bugs/retention/since_steps_exhaust_branches.py`.
- **Effect.** After 255 steps of `since`, no older history arrived.
- **Cause.** Each floor takes a branch. From 128 branches on, the rest of the feed is now fetched whole.
- **Fix.** Rule 2 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#fetchesWholeFeedOnceSinceHasUsedHalfOfItsBranches`.

# replica_empty_floor_order

- **Found by** the floors tester, a model. c5910364 has it too.
- **Effect.** A former `since` follower's stream had new posts in the middle of their older history.
- **Cause.** As a replica it fetched below a floor without a successor, while the post that recruited it attached to that floor.
- **Fix.** Successors wait until the history is stored, as in [journal/bugs/retention/outvoted-floor-order.md](outvoted-floor-order.md).
- **Test.** `FloorReasonTest#fetchesWhollyExcludedFeedAsReplicaBeforeItsNewPost`.

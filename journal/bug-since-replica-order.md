# since_replica_order

- **Found by** a tester, a model, before this round: `scripts/bugs/order/since_replica_order.py`.
- **Effect.** A former `since` follower got old messages after new ones.
- **Cause.** As a replica its `since` was 0, which counted as lowered.
- **Fix.** Partial: it remains if the author has no other holder for 10 s, as in the script. Lowering no floor at all left
  such posts unsaved. Rule 2 of [floor-reasons.md](floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#fetchesExcludedHistoryAsReplicaOnlyIfAuthorHasNoOtherHolder`.

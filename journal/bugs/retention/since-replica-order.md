# since_replica_order

- **Found by** a tester, a model: `scripts/bugs/order/since_replica_order.py`.
- **Effect.** A former `since` follower got old messages after new ones.
- **Cause.** As a replica it fetched the excluded history into the same stream.
- **Fix.** [Hidden history](../../decisions/hidden-history.md). An earlier attempt lowered no floor at all, and left such posts unsaved.
- **Cost.** See there.
- **Test.** `FloorReasonTest#fetchesExcludedHistoryAsReplicaOnlyIfAuthorHasNoOtherHolder`, `HiddenBranchTest`.

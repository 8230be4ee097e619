# former_since_replica_blocks_saving

- **Found by** the floors tester, a model, on 1b659fa6.
- **Effect.** With four devices, one a former `since` follower, posts were never saved.
- **Cause.** As a replica it lowered no floor, and so refused every acknowledgement.
- **Fix.** It fetches the history after 10 s of refusals. See [floor-reasons.md](../../decisions/floor-reasons.md).
- **Test.** `FloorReasonTest#fetchesExcludedHistoryAsReplicaOnlyIfAuthorHasNoOtherHolder`.

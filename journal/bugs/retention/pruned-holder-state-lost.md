# pruned_holder_state_lost

- **Found by** a tester, a model: `scripts/bugs/retention/pruned_holder_state_lost.py`.
- **Effect.** A holder that had pruned and lost its `state` served no new follower.
- **Cause.** Followers accept a pruned floor only with the policy, which was only in `state`.
- **Fix.** Rule 1 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#servesMessagesAbovePrunedFloorAfterLosingState`.

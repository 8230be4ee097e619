# since_state_lost

- **Found by** a tester, a model: `scripts/bugs/retention/since_state_lost.py`.
- **Effect.** A `since` follower without its `state` acknowledged a post whose predecessors it lacked.
- **Cause.** A floor without an entry in `state` counted as pruned.
- **Fix.** Rule 1 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#acknowledgesNothingAboveFloorOfSinceAfterLosingState`.

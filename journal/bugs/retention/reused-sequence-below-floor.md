# reused_sequence_below_floor

- **Found by** a tester, a model: `scripts/bugs/retention/reused_sequence_below_floor.py`.
- **Effect.** Posts of an author with an empty store and a clock set back became `saved`, and no holder stored them.
- **Cause.** Times below the floor's were taken as proof that a position was pruned, and it was acknowledged.
- **Fix.** Rule 4 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#storesBackdatedPostBelowFloorBeforeAcknowledgingIt`.

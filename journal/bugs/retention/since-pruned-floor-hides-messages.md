# since_pruned_floor_hides_messages

- **Found by** a tester, a model: `scripts/bugs/retention/since_pruned_floor_hides_messages.py`.
- **Effect.** A follower whose `since` excluded nothing served no new follower.
- **Cause.** Its `since` was stored for a pruned floor too.
- **Fix.** Rule 1 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#servesMessagesAbovePrunedFloorDespiteOlderSince`.

# since_holder_hides_saved

- **Found by** a tester, a model: `scripts/bugs/retention/since_holder_hides_saved.py`.
- **Effect.** A holder that raised `since` served its earlier saved messages to nobody.
- **Cause.** Every floor took the heads below it out of the vector, and floor answers covered the whole author.
- **Fix.** Rule 1 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#servesHeldMessagesBelowFloorOfSince`.

# retention_silent_gap

- **Found by** a tester, a model: `scripts/bugs/retention/retention_silent_gap.py`.
- **Effect.** A reader was not told that all of one author's posts were pruned.
- **Cause.** No comparison named that feed, and a gap preceded only its next message.
- **Fix.** Rule 3 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#marksGapOfInactiveAuthorBeforeLaterMessageOfAnother`.

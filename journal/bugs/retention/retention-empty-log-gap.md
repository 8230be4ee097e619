# retention_empty_log_gap

- **Found by** a tester, a model: `scripts/bugs/retention/retention_empty_log_gap.py`.
- **Effect.** A reader of an empty channel resumed at an author's sixth post without a 410.
- **Cause.** An empty log was taken for a new follow.
- **Fix.** Rule 3 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#marksGapOfInactiveAuthorBeforeLaterMessageOfAnother`.

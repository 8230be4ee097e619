# since_extension_interrupted

- **Found by** a tester, a model: `scripts/bugs/retention/since_extension_interrupted.py`.
- **Effect.** Lowering `since` during an extension ended the fetch.
- **Cause.** A restart of the comparisons discarded the fetch's start, and no further poll followed.
- **Fix.** Rule 2 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#resumesFetchBelowFloorAfterRestartedComparisons`.

# since_extension_restarts

- **Found by** a tester, a model: `scripts/bugs/retention/since_extension_restarts.py`.
- **Effect.** Each connection downloaded the older history from its start.
- **Cause.** The fetch began at the voted floor, whatever the log held.
- **Fix.** Rule 2 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#resumesFetchBelowFloorAfterHeldMessages`.

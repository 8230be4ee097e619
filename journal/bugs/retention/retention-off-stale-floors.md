# retention_off_stale_floors

- **Found by** a tester, a model: `scripts/bugs/retention/retention_off_stale_floors.py`.
- **Effect.** With retention off, a new follower skipped history that a linked holder had.
- **Cause.** Two floors from the earlier policy outvoted the holder for good.
- **Fix.** Rule 5 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#fetchesHistoryThatPeersPrunedAfterRetentionWasTurnedOff`.

# hot_backup_since_floor

- **Found by** a tester, a model: `scripts/bugs/operator/hot_backup_since_floor.py`.
- **Effect.** After a restore of a running node's copy, `since=0` fetched no older history.
- **Cause.** The copy had the floor's record but not its entry in `state`.
- **Fix.** Rule 2 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#fetchesExcludedHistoryAfterLosingState`.

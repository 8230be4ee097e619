# upgraded_since_keeps_exclusion

- **Found by** a tester, a model: `scripts/bugs/operator/upgraded_since_keeps_exclusion.py`.
- **Effect.** An earlier build's floor above messages without a timestamp outlasted the upgrade.
- **Cause.** A floor was polled again only for a lower `since` or a sole witness.
- **Fix.** Rule 2 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#fetchesUntimedHistoryBelowFloorOfEarlierBuild`.

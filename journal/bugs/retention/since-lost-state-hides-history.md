# since_lost_state_hides_history

- **Found by** a tester, a model: `scripts/bugs/retention/since_lost_state_hides_history.py`.
- **Effect.** After the loss of `state`, `since=0` fetched no older history.
- **Cause.** Only the floors that `state` listed were polled.
- **Fix.** Rule 2 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#fetchesExcludedHistoryAfterLosingState`.

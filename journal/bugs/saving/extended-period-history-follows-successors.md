# extended_period_history_follows_successors

- **Found by** the retention tester, a model: `scripts/bugs/operator/extended_period_history_follows_successors.py`.
- **Effect.** After an extension of the period, pruned posts of release 0.1.0 followed their successors.
- **Cause.** A holder compared its holding time with the current period.
- **Fix.** It uses the shortest period, as for messages with a clock.
- **Cost.** None.
- **Test.** `FloorReasonTest#fetchesUntimedHistoryAfterSuccessorsOnlyIfUnexpiredOnHolder`.

Superseded in part by [backfill.md](../../decisions/backfill.md).

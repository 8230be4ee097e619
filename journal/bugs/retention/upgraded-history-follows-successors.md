# upgraded_history_follows_successors

- **Found by** a tester, a model: `scripts/bugs/operator/upgraded_history_follows_successors.py`.
- **Effect.** Pruned posts of release 0.1.0 were delivered after their successors.
- **Cause.** They have no clock, so a holder that was about to prune them refuted one peer's floor.
- **Fix.** The holder's answer says whether it has held the message for the period, and then confirms the floor. It counts unconfirmed downtime, since it answers before its clock is confirmed.
- **Cost.** One optional field. A holder that has had the posts for less than the period still refutes the floor, and they then follow their successors.
- **Test.** `FloorReasonTest#fetchesUntimedHistoryAfterSuccessorsOnlyIfUnexpiredOnHolder`.

Superseded in part by [backfill.md](../../decisions/backfill.md).

# hidden_history_exposes_fork

- **Found by** the evidence tester, a model: `scripts/bugs/retention/hidden_history_exposes_fork.py`.
- **Effect.** An excluded side branch was delivered after later messages. [Hidden history](../../decisions/hidden-history.md) had caused it.
- **Cause.** The hidden messages closed the floor that had also covered the side branch.
- **Fix.** Messages that such a closed floor covers are hidden too.
- **Cost.** None.
- **Test.** `HiddenBranchTest#hidesSideBranchBelowClosedFloor`.

# since_lowered_offline_caught_up

- **Found by** a tester, a model: `scripts/bugs/retention/since_lowered_offline_caught_up.py`.
- **Effect.** After `since=0` without a holder, the channel reported `caughtUp`.
- **Cause.** An owed floor was no evidence of a backlog.
- **Fix.** Rule 2 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#staysBehindAfterLoweredSinceUntilPeerGainsHistory`.

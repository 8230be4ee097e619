# since_lowered_together

- **Found by** a tester, a model: `scripts/bugs/retention/since_lowered_together.py`.
- **Effect.** A follower never fetched the older history that its linked peer had gained.
- **Cause.** Each peer was polled once.
- **Fix.** Rule 2 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#staysBehindAfterLoweredSinceUntilPeerGainsHistory`.

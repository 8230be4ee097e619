# forgotten_detached_head_returns

- **Found by** the floors tester, a model, after the changes of [floor-reasons.md](../../decisions/floor-reasons.md).
- **Effect.** After `forget-backlog`, a follower whose only peer uses `since` was `behind` again.
- **Cause.** The peer's head was fetched as evidence again.
- **Fix.** The state records the forgotten feeds of the linked peers, until each grows.
- **Test.** `FloorReasonTest#fetchesNoEvidenceAgainOfFeedThatOperatorHasForgotten`.

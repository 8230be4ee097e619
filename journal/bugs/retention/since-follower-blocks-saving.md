# since_follower_blocks_saving

- **Found by** a tester, a model: `scripts/bugs/retention/since_follower_blocks_saving.py`.
- **Effect.** With four devices, one of them with `since`, posts were never saved.
- **Cause.** A holder needs the author's earlier messages, which `since` excludes.
- **Fix.** [Hidden history](../../decisions/hidden-history.md).
- **Cost.** The first post took 22 s in the script.
- **Test.** `FloorReasonTest#holdsHiddenHistoryAsThirdHolderAndDeliversItAfterLoweredSince`, `HiddenBranchTest`.

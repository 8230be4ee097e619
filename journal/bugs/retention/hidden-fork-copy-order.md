# `hidden_fork_copy_order`

- **Found by:** The tester of the retention fixes, a model.
- **How it showed:** A follower held both branches of a restored author as hidden history. After a lower `since`, the post that merges them preceded the end of the longer branch.
- **Cause:** Hidden branches were copied in the order of sequence numbers, which a fork reuses.
- **Fix:** They are copied in the order of their clocks.
- **Cost:** Further reads while a feed has several branches to copy.
- **Limit, by reading:** The copy does not wait for a side branch that has not been fetched yet.
- **Test:** `HiddenBranchTest#deliversLongerSideBranchBeforeLaterPostsOfShorterOne`; the script `retention/hidden_fork_copy_order`.

Superseded in part by [backfill.md](../../decisions/backfill.md).

# `covered_branch_follows_merge`

- **Found by:** The tester of the retention fixes, a model.
- **How it showed:** After a lower `since`, the appended history had a restored author's merging post before the side branch.
- **Cause:** The main branch's floor covers the side branch, which gets none of its own. A merging post waited only for a branch beside the floors, or for an offered floor.
- **Fix:** Below an excluded floor, the post also waits while its sender's comparison is pending, and while a peer offers the side branch's head.
  Progress on that branch resets the refusal timeout of the blocked history. Without that, four holders of a slow side branch still gave the wrong order.
- **Why the wait ends:** It needs a pending comparison, a poll or an unexpired offer. After 10 s of blocked responses without progress, the sender is penalized and its offers expire. Posts above the floor never wait for it.
- **Rejected:** Waiting for every dependency that `since` includes. Nothing would end that wait if no holder offers the branch, and it left channels with a retention policy unfixed.
- **Limit:** The order is still wrong if the side branch arrives after that wait has ended.
- **Tests:** In `HistoryFetchTest`, `fetches*CoveredBranchBeforeItsMergeAfterLoweredSince` show the order. Three `fetchesMerge*AfterLoweredSince*` tests show the end of the wait:
  the holder completes no comparison, lacks the branch, or never sends it.

Superseded in part by [backfill.md](../../decisions/backfill.md).

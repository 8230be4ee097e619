# `hidden_branch_is_delivered`

- **Found by:** The tester of the retention fixes, a model.
- **How it showed:** A follower with an unchanged `since` was the third holder for a restored author. The excluded side branch appeared in its stream, after newer posts.
- **Cause:** A new branch inherits the highest timestamp of its parent, also from messages after the fork. `HiddenBranchCopier` therefore took the side branch as included.
- **Fix:** Where that value may be inherited, the copier limits it to the highest timestamp of the floors that can cover the branch. Only covered messages are hidden, so this is still an upper bound.
- **Rejected, by reading:** Without the inheritance, an extent would no longer bound the timestamps of its predecessors. Reading the branch's own timestamps would scan it at each check.
- **Cost:** A pass over the feed's branches in memory. No format changes.
- **Limit, by reading:** The bound is not exact. A newer floor of the same feed, such as a later pruned one, can still make the side branch count as included.
- **Test:** `HiddenBranchTest#excludesHiddenSideBranchWhoseParentHasNewerMessages`; the script `retention/hidden_branch_is_delivered`.

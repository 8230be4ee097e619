# `pruned_branch_blocks_feed`

- **Found by:** The tester of the recent fixes, a model.
- **How it showed:** Retention pruned both branches of a restored author. A follower that held the longer one got none of the later posts.
- **Cause:** The next post names the pruned side branch, which a log accepts only at or below a floor. Peers answer a poll with their highest floor. The follower held that message, and so added no floor.
- **Fix:** If the compared sender of the blocked range votes for a pruned floor, the chosen floor's message is held, and no peer offers the branch, the follower adds a pruned floor at the dependency, with a gap. Its hash is a placeholder. It is not above the feed's head, so no comparison has it.
- **Rejected:** An answer with the branch's own floor: a floor has no tag to find it by, and a peer that joined later never had it. An exception in the log's check: the device stream would still wait.
- **Cost:** A holder of the branch that links later does not supply it. The reader has been told of the gap.
- **Test:** `HistoryFetchTest#appendsPostThatMergesPrunedBranchWhileItHoldsTheOther`; the script `retention/pruned_branch_blocks_feed`.

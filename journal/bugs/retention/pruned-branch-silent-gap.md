# `pruned_branch_silent_gap`

- **Found by:** The tester of the retention fixes, a model.
- **How it showed:** A new follower read one branch of a restored author and the merging post, and was not told of the pruned other branch.
- **Cause:** The log had the gap, but any gap on a feed's first branch counted as preceding that feed. A reader from the start skips those.
- **Fix:** A gap after a held message of its branch is within the feed.
- **Cost:** None.
- **Test:** `PrunedPrefixTest#showsGapOfMergedBranchToReaderFromStart`; the script `retention/pruned_branch_silent_gap`.

# `lowered_since_misses_fork`

- **Found by:** The tester of the fixes of `since` and `caughtUp`, a model.
- **How it showed:** A follower lowers `since` to 0 in a channel whose author was once restored from a backup; the saved posts of the longer branch never arrive, although all holders are online. after 65 s the stream is [recent, base, side0, side1], with syncState=behind and missingCount=0.
- **Cause:** Each branch has its own floor, so the fetch of the longer one starts above the fork, and searches downwards. The log reports a detached range that ends at a floor as a duplicate. The search took that for an attachment, and ended. The fake log of the protocol's tests lacked this behavior, and now has it.
- **Fix:** Such a range counts as detached. The post that merges the branches also waits while a peer offers the floor of the other one; it had preceded a longer side branch.
- **Cost:** None measured.
- **Test:** `ExcludedHistoryTest#fetchesBothBranchesAfterLoweredSince`; the script `retention/lowered_since_misses_fork`; random history 1000000002033.

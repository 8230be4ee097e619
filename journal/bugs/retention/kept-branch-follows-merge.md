# `kept_branch_follows_merge`

- **Found by:** The tester of the retention fixes, a model.
- **How it showed:** A new follower got the shorter branch of a restored author after the posts that merge it.
- **Cause:** One poll admitted that branch's head, and then added the longer branch's floor, which voided the offer. The merging post waits only for a head that is offered or withheld.
- **Fix:** Such a head is polled again at once, and so is withheld.
- **Cost:** One more poll.
- **Limit, by reading:** A floor from a later poll still voids the offer until the next comparison.
- **Not traced:** In 7 of 56 streams of five real runs with the fix, the shorter branch did not arrive at all. Its retention period had ended, so it was not owed.
- **Test:** `HistoryFetchTest#fetchesShorterBranchBeforePostThatContinuesPrunedOne`; the script `retention/kept_branch_follows_merge`.

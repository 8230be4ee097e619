# Pages from two peers had a post and its retry

- **Found by:** A model, in [a random history](../retention/budget-histories.md) (simulated).
- **How it showed:** A limited device read one page from a peer that had only a post's retry, and the next from a peer that had the original.
- **Cause:** Each peer shows a post at the earliest copy that it holds.
- **Fix:** `PagedPosts` keeps the ids of the preceding pages for each `next`, and a page omits them. See [pages from peers](../../decisions/peer-pages.md).
- **Cost:** At most 2 MB of heap. The duplicate remains across a restart, and beyond 2,048 posts unless the retry is marked as a possible repeat.
- **Test:** `PeerPagesTest.pagesOfTwoPeersHaveARetriedPostOnce`.

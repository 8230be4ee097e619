# Retry cycle order

- **Found by** a tester, a model. An author that has lost its store retries a saved post with the same idempotency key
  while that channel's holders are offline, and a reader gets the post after the author's later post in another channel.
- **Cause:** The retry is signed on a new branch and depends on the recovered later post, which depends on the original. When the original
  arrives, FeedMatcher.placeMessages gives it no offset, and ChannelReader.findOffset resolves the dependency to the retry's offset.
  StreamMerger.selectRun breaks the resulting cycle by timestamp, and the retry has the later one.
- **Fix:** The retry waits for its original (journal/bugs/order/forked-author-releases-saved.md), and is then dropped.
- **Cost:** The same.
- **Test:** `RecoveredOrderTest#postWaitsForOwnMessagesThatARecoveredHeaderNames`, and `scripts/bugs/order/retry_cycle_order.py`.

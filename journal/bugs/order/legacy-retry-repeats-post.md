# Legacy retry repeats post

- **Found by** a tester, a model. A keyed post of release 0.1.0, retried after the upgrade and the loss of the store,
  was delivered twice.
- **Cause:** the retry's id covers the payload and the original's does not, so `FeedWriter.selectDrafts` did not match them.
- **Fix:** when a post without a header is recovered, `FeedWriter` matches the draft that has its `Post.getRetryId`. A search of the
  index by the key's bits was rejected: consecutive ids from an application share those bits, so it would be quadratic.
- **Still open:** the match is in memory, so a restart between the fetch and the drop repeats the post. So does a retry that is signed
  while no holder of the original is in reach.
- **Test:** `RecoveredOrderTest#dropsRetryOfARecoveredPostOfTheFirstRelease`, and `scripts/bugs/operator/legacy_retry_repeats_post.py`.

Superseded in part by [backfill.md](../../decisions/backfill.md).

# Legacy retry after pruning

- **Found by** a tester, a model. A device retries a keyed post of release 0.1.0 after retention has pruned it, and
  followers that had the original deliver it again.
- **Cause:** PostTracker.resolvePostId looks for the id of 0.1.0, the key's hash, only in the log and among the pending posts, so after the
  pruning the retry gets the new form of id. A tombstone (Tombstones.createPostRow) covers the post id, so neither the author nor a reader
  recognizes the repeat.
- **Fix:** `resolvePostId` looks up the id of release 0.1.0 in the tombstones.
- **Cost:** One lookup for each keyed post in a pruned log.
- **Test:** `RepeatedPostTest#retryOfAPrunedPostOfTheFirstReleaseKeepsItsId`, and `scripts/bugs/operator/legacy_retry_after_pruning.py`.

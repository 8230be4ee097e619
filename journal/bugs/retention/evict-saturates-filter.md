# One eviction made a cache omit an author's new posts

Found by two testers, both models, on 3c98c371: `retention/evict_saturates_tombstone_filter` (the author had lost its store) and
`operator/upgraded_author_posts_withheld_at_cache` (release d823aec had pruned its post without a tombstone). The cache's default stream had 0 of 20 new saved posts.

**Cause.** `evict` sets a limit of 1 byte, so the filter of dropped tombstones was folded into one block, which a few thousand posts fill. A later limit only repeated that block.
The author marks every post `may_repeat`, and a match makes such a post backfill.

**Fix.** The filter never shrinks, and `evict` creates one of 256 KiB. A header has `unchecked_length`, the sequence number up to which its author lacks its feed.
A cache that never had a message up to there ignores `may_repeat`. That also helps a cache whose filter 0.2.0 has saturated.

**Cost.** 3 to 5 bytes in such an author's headers, and 256 KiB for an evicted channel that has dropped tombstones.
**Left.** A cache that has had that part withholds the author's posts at the filter's rate, and all of them if its filter is full. [It cannot decide that case](../../decisions/repeats-at-caches.md).

**Tests.** `CacheTombstoneTest.lowLimitDoesNotSaturateFilter`, `fullFilterWithholdsPostOnlyIfCacheHasHadTheUncheckedPart`, and `TombstoneTest.marksOwnPostAsPossibleRepeatIfBackupLacksItsTombstone`.

# Lost post below floor

- **Found by** a developer, a model, as an expected failure. An author loses an unsaved post with its store, evicts that channel, and
  only then recovers a later post in another; device streams hold the author's messages for ever.
- **Cause:** `DependencyAuditor` took each dependency below a floor for a pruned message, unless it had searched for it before the eviction.
- **Fix:** own tombstones have the tag. A dependency that neither the log nor a tombstone has is released, also below a floor. There it may
  exist, so the release makes readers wait for the feed up to the floor, or up to the first post after the loss.
  The search before each eviction, and its stored tags, are gone.
- **Cost:** one more row in the tombstones of each own post. An author that recovers a feed above a peer's floor signs needless releases,
  of about 7 bytes for each post that was named before its save, and at most 32,768 at a time.
- **Test:** `LostPostTest#authorReleasesLostPostThatItLearnsOfAfterAnEviction`.

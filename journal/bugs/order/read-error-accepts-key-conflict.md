# Read error accepts key conflict

- **Found by** a tester, a model. An application reuses an idempotency key with another payload while reads of the author's
  segment fail; the post is accepted instead of refused, and every follower delivers both payloads.
- **Cause:** ChannelLog.readPost returns null when the record cannot be read, so PostTracker.findPost reports no post, and resolvePostId
  skips that candidate as if it had another key. It takes the last post of the feed: findOwnPost throws for others.
- **Fix:** `PostTracker` fails the post while a candidate with the same key bits is unreadable or lost.
- **Cost:** Such a post gets 500 until the record is repaired or pruned.
- **Test:** `RepeatedPostTest#refusesKeyWhoseEarlierPostIsUnreadable`, and `scripts/bugs/record/read_error_accepts_key_conflict.py`.

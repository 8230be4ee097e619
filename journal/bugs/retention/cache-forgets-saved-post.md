# Cache forgets saved post

- **Found by** a tester, a model. A cache evicts an own saved post and posts 11,000 more; it then answers 404 for that post, and `stored`
  for its retry. A post that was recovered after the loss of the store gave the same 404 directly after its eviction.
- **Cause:** only the log and `HolderTable` knew a post's id. That table drops the rows below a floor, and never has a recovered post.
- **Fix:** each own tombstone has the post's id. Such a post is `saved` by the holders of the feed's end, and its retry gets no draft.
  `Messaging.postMessage` returns whether it has refused a post, which a batch used to infer from the outbox.
- **Cost:** one more row for an own post without a key, and one lookup for each post in a log that has tombstones.
  Earlier builds wrote the id only of a post with a key.
- **Test:** `EvictedPostTest`, `OwnPostCheck` in the random histories, and `scripts/bugs/clients/cache_forgets_saved_post.py`.

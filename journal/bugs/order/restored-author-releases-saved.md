# Restored author releases saved

- **Found by** a tester, a model. A busy author loses its store seconds after a post is saved, and releases that post
  while its holders are offline; readers get the dependent post of another channel first.
- **Cause:** SavedLengths.addLength delays the statement of a new saved length by 30 s if the author has published one in the last 10
  minutes. After the loss of the store, DependencyAuditor.lacksSavedPosts sees only the older length, and auditChannel releases a post that
  the application was told is saved.
- **Fix:** A new saved length waits 1 s for the next post, not 30 s. A store that is lost within that second can still release a saved post.
- **Cost:** Up to one statement each second for each naming channel.
  In virtual time, 60 pairs of posts that are 2 s apart now sign 60 versions instead of 1; pairs 500 ms apart sign 1.
- **Test:** `RecoveredOrderTest#neverReleasesSavedPostOfBusyAuthor`, and `scripts/bugs/order/restored_author_releases_saved.py`.

Changed by [saved lengths without pairs of channels](../../decisions/saved-length-backoff.md).

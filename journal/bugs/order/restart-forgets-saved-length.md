# Restart forgets saved length

- **Found by** a tester, a model. An author restarts while a post that a later one has named is unsaved; the post is then
  saved, and after a later loss of the store the author releases it, so that readers get the later post first.
- **Cause:** DependencyAuditor.namingChannels is only in memory, and Publisher.addWriter rebuilds it only from posts that are still in the
  outbox. If the naming post was saved before the restart, DependencyAuditor.onSaved publishes no saved length, at any later time, so
  lacksSavedPosts does not prevent the release.
- **Fix:** The naming channels are stored until each has published the length. One that is unfollowed publishes it only when it is next
  open.
- **Cost:** One state value.
- **Test:** `RecoveredOrderTest#neverReleasesPostThatWasSavedAfterARestart`, and `scripts/bugs/order/restart_forgets_saved_length.py`.

Changed by [saved lengths without pairs of channels](../../decisions/saved-length-backoff.md).

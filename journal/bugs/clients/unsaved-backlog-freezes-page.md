# Many unsaved posts freeze the tab

- **Found by:** A tester, a model.
- **How it showed:** With 60,000, the tab did not respond for 48 s.
- **Cause:** The page fetched and listed all of them on every poll.
- **Fix:** `GET /v1/posts` takes `channel` and `last`. The page lists the newest 50. It also shows only the
  start of a binary message.
- **Cost:** Older posts that are not yet in the history are counted, but not listed.
- **Test:** `DashboardHistoryIT#listsOnePageOfManyUnsavedPostsAlsoAfterAnUnfollowAndAReload`.

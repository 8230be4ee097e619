# The dashboard starves a node with many private posts

- **Found by:** The clients tester, a model.
- **How it showed:** With 140,000 unsaved posts and the dashboard open, a catch-up of 6 s had not ended after 60 s.
- **Cause:** Each poll decrypted all of them on the protocol thread.
- **Fix:** The page asks for [the newest 50 of its channel](unsaved-backlog-freezes-page.md).
- **Cost:** None.
- **Test:** `DashboardHistoryIT#listsOnePageOfManyUnsavedPostsAlsoAfterAnUnfollowAndAReload`.

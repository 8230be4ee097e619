# An old unsaved post is shown as the newest

- **Found by:** A tester, a model.
- **How it showed:** It was drawn below 60 later replies.
- **Cause:** The page appended each unsaved post that the loaded page lacked.
- **Fix:** `GET /v1/posts` reports `inHistory`, and only other posts are appended.
- **Cost:** One index lookup for each published unsaved post. `StoredPost` has another component.
- **Test:** `DashboardHistoryIT#anOldUnsavedPostIsNotShownAsTheNewest`.

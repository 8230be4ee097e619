# A double click unfollows two channels

- **Found by:** A tester, a model.
- **How it showed:** The next row moved under the pointer between the clicks.
- **Cause:** Every click sent the request.
- **Fix:** Only the first click of a series does.
- **Cost:** None.
- **Test:** `DashboardPostingIT#theSecondClickOfADoubleClickUnfollowsNothing`.

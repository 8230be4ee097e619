# `hidden_history_stays_behind` (open)

- **Found by:** The tester of the fixes of `since` and `caughtUp`, a model.
- **How it showed:** A follower with `since` fetches hidden history in three channels of high priority, and its sources go offline; it stays `behind`, although it has every message that `since` includes. syncState=behind 65 s after the sources have left, and history pages with previews have excluded messages.
- **Cause, by reading:** The hidden fetch makes MissingFeeds.isMissing true for the floor, so a preview that ends at it is shown and becomes BacklogEvidence. Only ProvisionalFloors.refreshSnapshot exempts a hidden floor.
- **Origin:** [Hidden history](hidden-history.md). It stays, because posts were never saved without it.
- **Fix:** None has been tried.
- **Test:** The script `retention/hidden_history_stays_behind`, an expected failure.

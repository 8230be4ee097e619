# `repair_disables_since`

- **Found by:** The tester of the recent fixes, a model.
- **How it showed:** After a repair below a floor, a higher `since` excluded nothing of that author until a restart.
- **Cause:** The author stayed exempt from `since`. So did one for whom the device had fetched hidden history as a holder.
- **Fix:** Both exemptions end once the author's floors have closed.
- **Cost:** After a further floor, a post without another holder waits 20 s again.
- **Test:** `RaisedSinceTest#skipsOlderBacklogAgainAfterFetchOfHiddenHistory`; the script `retention/repair_disables_since`.

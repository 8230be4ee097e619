# `hidden_history_stays_behind`

- **Found by:** The tester of the fixes of `since` and `caughtUp`, a model.
- **How it showed:** A follower with `since` fetches hidden history in three channels of high priority, and its sources go offline; it stays `behind`, although it has every message that `since` includes. syncState=behind 65 s after the sources have left, and history pages with previews have excluded messages.
- **Cause:** A preview had excluded ranges. Once [hidden history](../../decisions/hidden-history.md) made their floor owed, the end of each became an offer of its own, and so evidence of a backlog. The hidden messages also counted as missing, which made the state `unknown` during their download.
- **Fix:** Below a floor that is fetched only for peers, the floor alone is offered. It is no evidence, is in no barrier, and adds nothing to `missingCount`. A repair still counts.
- **Wrong guess:** That the evidence was a preview that ends at the floor. The log reports such a range as a duplicate, and the first test passed without the fix.
- **Cost:** A side branch below the floor is fetched only after the floor has closed.
- **Test:** `ExcludedHistoryTest#takesNoPreviewOfHiddenHistoryAsEvidence` and `#staysCurrentDuringFetchOfHiddenHistory`; the script `retention/hidden_history_stays_behind`.

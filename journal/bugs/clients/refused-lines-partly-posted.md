# A refused request hides the lines that it has posted

- **Found by:** A tester, a model.
- **How it showed:** `/lines` got 507 without ids, and 207 of its lines were posted.
- **Cause:** Each line is a post of its own, and the route reported only the failure.
- **Fix:** Every error of `/lines` lists the stored lines in `ids`, and `baltic post --lines` prints them.
- **Cost:** Up to 11 lookups for each error.
- **Test:** `ApiServerTest#listsThePostedLinesOfARefusedRequest`, `CommandOutcomeIT#theLinesBeforeARefusedOneAreReportedAsStored`.
- **Rejected:** By reasoning: listing lines whose sync has failed. A client would not repeat them, and a crash would lose them.

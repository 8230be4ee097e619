# The dashboard keeps the label "saved" after a revocation

- **Found by:** A tester, a model.
- **How it showed:** With all holders revoked, the node answered `stored`, and the open page showed "saved".
- **Cause:** The page never asked again for a saved post, and the list of posts has only those that were never saved.
- **Fix:** While the status counts more unsaved posts than the list has, each reload asks for every listed own message.
- **Cost:** Meanwhile one request for each such message and reload, which is every 5 s when idle.
- **Test:** `DashboardStateIT#withdrawsTheLabelSavedWhenTheHoldersAreRevoked`.

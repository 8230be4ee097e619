# A restart strands the dashboard's queued post

- **Found by:** A tester, a model, before this round.
- **How it showed:** The node came back on another port, where the tab has neither the post nor the draft.
- **Cause:** The default port was random on each start, and a tab's storage belongs to its origin.
- **Fix:** Without `--http`, the node takes the last run's ephemeral port if it is free.
- **Cost:** None. If another program has taken the port, the old tab keeps showing the text.
- **Test:** `CommandOutcomeIT#aRestartedNodeKeepsItsDefaultPort`.

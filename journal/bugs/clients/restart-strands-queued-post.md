# A restart strands the dashboard's queued post

- **Found by:** A tester, a model.
- **How it showed:** The node came back on another port, where the tab has neither the post nor the draft.
- **Cause:** The default port was random on each start, and a tab's storage belongs to its origin.
- **Fix:** Without `--http`, the node takes the last run's port if it is free. At first it left out ports below 32,768, which operators assign, so a page
  that was opened after `--http` still lost its node. A second node that is given such a port now fails with a clear error.
- **Cost:** None. If another program has taken the port, the old tab keeps showing the text.
- **Test:** `CommandOutcomeIT#aRestartedNodeKeepsItsDefaultPort`.

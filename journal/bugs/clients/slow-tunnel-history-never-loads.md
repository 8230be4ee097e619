# A page of large messages never loads

- **Found by:** A tester, a model.
- **How it showed:** Through a tunnel of 4 Mbit/s, each download was aborted after 4 s and begun again.
- **Cause:** The timeout covered the whole transfer.
- **Fix:** It covers only silence, and periodic reloads pause for ten times their duration.
- **Cost:** None.
- **Test:** `DashboardHistoryIT#loadsAPageWhoseTransferOutlastsTheTimeout`.

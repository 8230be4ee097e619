# Scrolling down skips messages

- **Found by:** A tester, a model.
- **How it showed:** 70 of 120 new messages were never listed.
- **Cause:** The end of the list switched to the newest page.
- **Fix:** The end of the list loads what follows, and becomes live only if the newest page continues it.
- **Cost:** The live view returns one poll later.
- **Test:** `DashboardHistoryIT#scrollingDownSkipsNoMessage`.

# The browser's profile holds a private channel's text

- **Found by:** A tester, a model.
- **How it showed:** A text that was typed in a private channel was in a file under `Session Storage`.
- **Cause:** Drafts and queued posts were in `sessionStorage`, which Chromium writes to the disk.
- **Fix:** A private channel's text stays in memory. The page asks before it is left with text that it has not kept.
- **Cost:** A private draft does not survive a reload.
- **Test:** `DashboardPostingIT#keepsAPrivateChannelsTextOutOfTheTabsStorage`.

# The dashboard showed a cut-off history as complete

- **Found by** a tester, a model, in Chromium.
- **How it showed:** A limited device without holders listed messages from 637 on, under "caught up". After a disconnect, an on-demand list became empty. A paused channel was an empty list, and "Go to" hid a removed member's explanation.
- **Cause:** The note never read `complete`, the first matching note hid all others, and every answer replaced the list.
- **Fix:** All notes that apply are shown. An incomplete answer removes no message that a peer has supplied. An empty page with a `next` ends a read, with a note, and the button continues.
- **Test:** `DashboardChannelIT`. Its empty page is simulated.

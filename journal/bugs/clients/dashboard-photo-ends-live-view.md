# A photo ended the dashboard's live view

- **Found by** a tester, a model, in Chromium.
- **How it showed:** In 4 of 40 posts to a full list.
- **Cause:** The event of the page's own scroll arrived after the image had lengthened the list, and counted as the user's.
- **Fix:** Only a smaller `scrollTop` ends a live view, and the list scrolls when an attachment changes.
- **Test:** `DashboardTransferIT.aPhotoKeepsAFullListLive`, which delivers the event at that moment.

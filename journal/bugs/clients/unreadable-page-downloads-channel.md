# A page of a removed member downloaded the whole channel (fixed)

- **Found by:** A tester (a model), with `clients/unreadable_page_downloads_channel`.
- **Showed as:** 17 MB for each read of 50 messages.
- **Cause:** An HTTP page fetched parts until it had enough readable messages.
- **Fix:** A part without a readable message ends the page, with `next`.
- **Test:** `HistoryPageReaderTest`.

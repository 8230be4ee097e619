# A page that was read before the first link was empty

- **Found by:** A model, with `scripts/bugs/clients/page_after_sync_is_empty.py` on real processes.
- **How it showed:** An on-demand phone synced and read the newest page. Each page was empty within 0.1 s, with four holders in reach.
- **Cause:** `PageFetcher` took a device without links for an offline one.
- **Fix:** It fails at once only if the application has disconnected the node.
- **Cost:** A connected device without a network waits 5 s for its stored page.
- **Test:** `PeerPagesTest.readAfterConnectWaitsForTheFirstLink`.

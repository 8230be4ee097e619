# Each part of a page downloaded the whole page

- **Found by:** A model, with `scripts/bugs/clients/page_parts_repeat_download.py` on real processes.
- **How it showed:** A phone received 79 to 93 MB for a page of 4.2 MB over HTTP.
- **Cause:** The request to the peer had the query's message count, but not its byte limit.
- **Fix:** It has both. See [pages from peers](../../decisions/peer-pages.md).
- **Cost:** A new field in the request. A holder of release 0.2.0 ignores it.
- **Test:** `PeerPagesTest.byteLimitOfAPageLimitsItsDownload`.

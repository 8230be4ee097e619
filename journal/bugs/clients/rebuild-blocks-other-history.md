# One channel's rebuild delays every page

- **Found by:** A tester, a model.
- **How it showed:** The history of a channel with one message took 10 s.
- **Cause:** All pages were read one at a time, also while one waited for its log.
- **Fix:** [Pages in parts](stalled-readers-shrink-pages.md) need no queue.
- **Cost:** None.
- **Test:** `PageResponseTest`.

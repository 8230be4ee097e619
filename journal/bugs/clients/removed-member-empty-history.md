# A removed member's history is empty

- **Found by:** A tester, a model.
- **How it showed:** `baltic history` printed nothing, although 5 messages were readable.
- **Cause:** The limit applied before the unreadable messages were dropped.
- **Fix:** `HistoryReader` reads on until the page is full or the history ends.
- **Cost:** The time of a page grows with the unreadable messages that it passes.
- **Test:** `RemovedMemberHistoryTest`.

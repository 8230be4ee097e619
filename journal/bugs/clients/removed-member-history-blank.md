# A removed member's dashboard is blank

- **Found by:** A tester, a model.
- **How it showed:** The list was empty, and a reload erased what "Older messages" had found.
- **Cause:** See [the shared cause](removed-member-empty-history.md).
- **Fix:** The same.
- **Cost:** The same.
- **Test:** `RemovedMemberHistoryTest`.

# readAvailable waits after a timed-out read

- **Found by:** The clients tester, a model.
- **How it showed:** After `readNext().get(timeout)` had timed out, `readAvailable` stayed incomplete until a message arrived.
- **Cause:** It returned the incomplete earlier read.
- **Fix:** It cancels a read whose wait has timed out. If the application still waits for that read, the messages go there, and
  `readAvailable` returns none.
- **Cost:** A second `get` on the timed-out future, after `readAvailable`, throws `CancellationException`.
- **Test:** `ReadAfterTimeoutTest`.

The tracking of read stages is superseded by [reads that take a cursor](../../decisions/cursor-reads.md).

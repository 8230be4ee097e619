# A timed-out stage skipped a batch

- **Found by:** The tester of the clients, a model.
- **How it showed:** After `readNext().thenAccept(callback).orTimeout(...)` had timed out, no callback got the next message.
- **Cause:** A callback counted as the taker when it was added, but a complete stage never runs it.
- **Fix:** A direct stage that times out, is cancelled or completes before its read does not count.
- **Cost:** One list for each read. A timeout of a later stage in the chain is still not seen.
- **Test:** `ReadAfterTimeoutTest.aStageThatEndsBeforeItsReadConsumesNoMessage`.

The tracking of read stages is superseded by [reads that take a cursor](../../decisions/cursor-reads.md).

# An asynchronous read loop that is polled with a timeout repeats its first batch (open)

- **Found by:** The tester of the store's and the library's fixes, a model. [The fix for composed tasks](composed-task-skips-messages.md) caused it.
- **How it showed:** `loop() = readNext().thenCompose(batch -> runAsync(store).thenCompose(loop))`, polled with `get(timeout)`, stored its first batch twice.
- **Cause:** The first stage has timed out, so its task's access takes nothing. The next read comes from the task's thread, outside the function.
- **Rejected, by reasoning:** letting a read take the batch if its thread has accessed the function's view. A reader that shares a pool with its
  decoding tasks makes the same calls after a timeout, and would lose the batch. The earlier fix stays, because it replaces three kinds of loss by this repeat.
- **Test:** `clients/polled_loop_repeats_batch`, an expected failure.

The tracking of read stages is superseded by [reads that take a cursor](../../decisions/cursor-reads.md).

# A timed get skips messages

- **Found by:** A tester, a model.
- **How it showed:** A reader that polled with `readNext().get(timeout)` got messages 1, 3 and 5 of 5.
- **Cause:** The abandoned read took the next batch, and the cursor advanced at its completion.
- **Fix:** The cursor advances at the next read. `BatchRead` records a `get`, `getNow` or `cancel` that did not take the batch,
  and the next read then returns that batch again.
- **Cost:** Android 10 and 11 do not report a callback, so one that is added after a timed-out `get` gets its batch twice.
- **Test:** `MissedBatchTest`.
- **Rejected:** By reasoning: cancelling the read at the timeout breaks programs that call `get` on the same future again.
  Repeating every batch until it is seen to be taken loops for ever under `anyOf`.

The tracking of read stages is superseded by [reads that take a cursor](../../decisions/cursor-reads.md).

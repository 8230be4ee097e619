# A timed wait on anyOf skips a batch

- **Found by:** The clients tester, a model.
- **How it showed:** After `anyOf(readNext(), shutdown).get(timeout)` had timed out, the next read skipped the batch that arrived
  meanwhile.
- **Cause:** `anyOf` reads the result without calling a method of the read, so the subscription saw neither a timeout nor a taker.
- **Fix:** The list itself records its first access (`OfferedMessages`). If only another future has received it and it is
  unaccessed at the next read, it is emptied, and that read returns its messages. That read is complete from the start, so no
  batch is withdrawn twice and a reader that reads ahead cannot loop.
- **Cost:** A program that takes a list through `anyOf`, `allOf` or `thenCompose`, and reads again on another thread than the
  completing one before it accesses the list, gets an empty list and then the messages. It makes the same calls as the program
  whose wait has timed out, so no subscription can serve both; an empty list loses and repeats nothing.
- **Test:** `ReadAfterTimeoutTest`.
- **Rejected:** By reasoning: repeating the batch without emptying the first list gives the second program duplicates.

The tracking of read stages is superseded by [reads that take a cursor](../../decisions/cursor-reads.md).

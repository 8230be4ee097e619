# Timed-out stages of a quiet channel accumulate until its next message (open)

- **Found by:** The clients tester, a model.
- **How it showed:** 36,000 polls with `readNext().thenApply(decode).get(timeout)` retained about 10 MB, and the next message was decoded 36,001 times. It was returned once.
- **Cause:** `readNext` returns the same future while it is incomplete, as its Javadoc promises, and a `CompletableFuture` keeps each dependent that is incomplete.
- **Rejected, by reasoning; no code was tried:** cancelling the timed-out stages. That runs the error handlers of programs that work today, and breaks one that waits for such a stage again.
- **Test:** `clients/idle_polls_accumulate_stages`, an expected failure.

The tracking of read stages is superseded by [reads that take a cursor](../../decisions/cursor-reads.md).

# A read behind `runAfterEither` repeats one batch forever

- **Found by:** The tester of the library's second fixes, a model (`clients/run_after_either_repeats_batch`). The fix of `timed_chain_skips_messages` caused it.
- **How it showed:** `readNext().thenCompose(store).runAfterEither(shutdown, ...)` got its first batch 266 more times, without any timeout.
- **Cause:** An `*Either` stage counts once its callback has got the parent's result, and the callback of `runAfterEither` was not wrapped.
- **Fix:** `TaggedFuture.wrapAction`. Such a stage has no input, so it counts if its parent is complete when it starts.
- **Cost:** None.
- **Test:** `ReadAfterTimeoutTest.aFunctionThatPrecedesRunAfterEitherTakesItsBatch`.

The tracking of read stages is superseded by [reads that take a cursor](../../decisions/cursor-reads.md).

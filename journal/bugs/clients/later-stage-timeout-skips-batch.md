# A timeout on a later stage of a read skips a batch

- **Found by:** A model, by reading.
- **How it showed:** `readNext().exceptionally(...).thenApply(decode)` timed out on its last stage. `decode` never ran, and the next read returned the following batch.
- **Cause:** `BatchRead` saw the timeouts of its direct dependents only, and took any other direct dependent as the receiver of the batch.
- **Fix:** All stages that derive from one direct dependent share one flag. A timeout, cancellation or early completion of any of them sets it,
  and the batch is then offered again unless its list was accessed.
- **Not detectable:** `anyOf(stage, timer)`. When the timer completes, the JDK removes the dependent from the stage without calling a method of it;
  an attempt that counted dependents failed for this reason. The stage's callback does run with the batch. `anyOf(read, timer)` is safe.
- **Cost:** One queue entry for each stage of a pending read.
- **Test:** `ReadAfterTimeoutTest.aLaterStageThatEndsBeforeItsReadConsumesNoMessage`.

The tracking of read stages is superseded by [reads that take a cursor](../../decisions/cursor-reads.md).

# The retry of a batch hung after the loss of the store

- **Found by** the record tester, a model, with `order/recovered_batch_retry_hangs`, as a regression of 2814e219.
- **Cause:** the repeat of a recovered, saved message gets no draft. `PostTracker` took its absence from the outbox for a refusal, ended the
  batch, and waited for a failure that never came.
- **Fix:** a post that has holders counts as accepted. It costs nothing.
- **Test:** `RecoveredPostStateTest#batchContinuesAfterARepeat`.

# A timed-out stage lost a batch that another task had decoded

- **Found by:** The tester of the library's second fixes, a model (`clients/composed_task_skips_messages`).
- **How it showed:** `thenCompose(batch -> supplyAsync(() -> decode(batch))).get(timeout)` lost 5 of 40 messages.
- **Cause:** An access was attributed to a stage by its thread. That of the inner task looked like the application's own access after `anyOf`.
  So did the accesses of a task that a function joins, and of the function of `thenCombine`.
- **Fix:** Each function gets its own view of the list. Until the function has completed its stage, an access to the view counts as that function's,
  on any thread. `thenCombine` counts as a function.
- **Cost:** A timed-out stage whose task has side effects now sees its batch again, as a function with side effects did already. Such work belongs in `thenAccept`.
- **Tests:** `ReadAfterTimeoutTest.aComposedTaskTakesItsBatchUnlessItsStageHasEnded`, and three cases of `aResultThatNobodyHasRetrievedAfterATimeoutConsumesNoMessage`.

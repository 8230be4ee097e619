# A timed-out stage that is awaited again repeats its batch (open for `anyOf`)

- **Found by:** The tester of the library's second fixes, a model (`clients/indirect_retrieval_repeats_messages`). The fix of `timed_stage_get_skips_messages` caused it.
- **How it showed:** After `stage.get` had timed out, the application awaited the same stage with `whenComplete` or `anyOf`, and got 39 of 40 messages twice.
- **Cause:** Only `get`, `join` and consumers counted as receivers of a timed-out stage.
- **Fix:** A new dependent clears the stage's timeout. `anyOf` creates its dependent without calling a method of the stage, so that case stays open.
  The earlier fix stays, because it replaces a loss by this repeat.
- **Cost:** A callback that is added after the timeout takes the batch, even if it only logs.
- **Tests:** `ReadAfterTimeoutTest.aCallbackThatIsAddedAfterATimeoutTakesTheBatch`; the script is an expected failure.

## Why `anyOf` of a stage has no fix

`anyOf` reads a private field of the stage, and returns a plain `CompletableFuture`. The stage's result is the application's object, so the node sees no
access to it either. A program whose wait for `anyOf` has timed out, and one that has got the result, therefore make the same calls to the node. The first
needs the batch again, and the second must not get it. `getNumberOfDependents` shows that an `anyOf` exists, but not whether anybody waits for it; counting it
would turn this repeat into a loss. The same argument covers `ReadAfterTimeoutTest.aTimedOutAnyOfOfAStageConsumesNoMessage`.

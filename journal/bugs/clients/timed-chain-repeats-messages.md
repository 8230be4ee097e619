# A batch is repeated after a timed-out function

- **Found by:** The tester of the network and library fixes, a model (`clients/timed_chain_repeats_messages`). The fix of `timed_stage_get_skips_messages` caused it.
- **How it showed:** After `thenApply(decode).get` had timed out, a read through `anyOf` got 39 of 40 messages twice.
- **Cause:** `anyOf` creates no stage, so the application's access was attributed to the function.
- **Fix and cost:** Those of [`timed_chain_skips_messages`](timed-chain-skips-messages.md).
- **Tests:** `ReadAfterTimeoutTest.aBatchThatAnyOfTakesAfterATimedOutFunctionIsNotRepeated`. `aConsumerThatTimesOutWhileItRunsTakesItsBatch` and
  `aTimedOutFunctionThatReadsAgainTakesItsBatch` show two more repeats of the same cause.

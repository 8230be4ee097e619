# Five more kinds of timed stage lose a batch

- **Found by:** The tester of the network and library fixes, a model (`clients/timed_chain_skips_messages`).
- **How it showed:** 5 to 11 of 40 messages were missing with each of `thenApplyAsync`, `thenCompose`, `applyToEither`, `thenApply.whenComplete` and `completeOnTimeout.thenAccept`.
- **Cause:** The fix of `timed_stage_get_skips_messages` had one flag for a whole chain, and inferred from the kinds of its stages who had accessed the list.
- **Fix:** Nothing is inferred now. `TaggedFuture` wraps each function and consumer, so `OfferedMessages` knows which function accesses it, and an
  `*Either` stage knows whose result it got. `StageState` mirrors the tree of stages. A function's access takes the batch only if its result has been retrieved,
  reaches a consumer, or is still awaited. A function that reads again has taken it.
- **Cost:** One small object for each stage. A `whenComplete` or `thenCombine` after a function counts as no consumer, so after a timeout it can see a batch twice.
- **Tests:** `ReadAfterTimeoutTest`: `aResultThatNobodyHasRetrievedAfterATimeoutConsumesNoMessage`, `aTimedOutFunctionThatRunsAfterTheNextReadConsumesNoMessage`,
  `aConsumerOfADefaultValueConsumesNoMessage` and `aFunctionOfTwoReadsTakesTheOthersBatchUnlessItHasTimedOut`.

The tracking of read stages is superseded by [reads that take a cursor](../../decisions/cursor-reads.md).

# A function whose result has timed out consumes a batch

- **Found by:** The clients tester, a model (`clients/timed_stage_get_skips_messages`).
- **How it showed:** A loop of `readNext().thenApply(decode).get(timeout)` received 0 to 2 of 5 saved messages.
- **Cause:** `decode` still ran after the timeout. Its access to the list took the batch, although its result reached nobody.
- **Fix:** `ReadStage` records a timeout and a later retrieval. If the batch has reached only functions whose chain has timed out, and nobody has retrieved a
  result before the next read, the batch is offered again. A consumer (`thenAccept`) that runs still takes its batch.
  The first version was incomplete; see [`timed_chain_skips_messages`](timed-chain-skips-messages.md).
- **Cost:** A function with side effects sees such a batch twice. A repeat is visible from the offsets, and a loss is not.
- **Tests:** `ReadAfterTimeoutTest.aResultThatNobodyHasRetrievedAfterATimeoutConsumesNoMessage`. `aResultThatIsRetrievedAfterATimeoutIsNotRepeated` and
  `aConsumerThatRunsAfterATimeoutTakesItsBatch` pass without the fix too; they guard against duplicates.

The tracking of read stages is superseded by [reads that take a cursor](../../decisions/cursor-reads.md).

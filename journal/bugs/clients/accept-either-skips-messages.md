# `acceptEither` skips the batch of the other read

- **Found by:** The clients tester, a model (`clients/accept_either_skips_messages`).
- **How it showed:** `first.readNext().acceptEither(second.readNext(), callback)` lost all 5 messages that arrived in the first channel while the callback handled the second's.
- **Cause:** `BatchRead` took every incomplete stage for a receiver of its batch. A stage whose callback runs with the other future's result is incomplete too.
- **Fix:** `TaggedFuture` records which method created a stage. A chain with a stage of an `*Either` method takes the batch only by accessing the list.
- **Cost:** One field for each stage.
- **Test:** `ReadAfterTimeoutTest.aCallbackThatIsBusyWithTheOtherFutureConsumesNoMessage`.

The tracking of read stages is superseded by [reads that take a cursor](../../decisions/cursor-reads.md).

# A wait on anyOf of two reads skipped one channel

- **Found by:** The tester of the clients, a model.
- **How it showed:** After a timeout, the application received only the messages of the first channel.
- **Cause:** [The first fix](timed-any-of-skips-messages.md) repeated a batch only once, and `anyOf` missed the repetition too.
- **Fix:** A batch is offered until it is taken or accessed. The list that is accessed first has the messages, so a reader that reads ahead still progresses.
- **Cost:** A reader that reads ahead through `anyOf` gets empty lists between its batches.
- **Test:** `ReadAfterTimeoutTest.aBatchThatAnyOfMissesRepeatedlyIsKept`.

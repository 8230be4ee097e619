# A polled consumer processes a batch once for each earlier timeout

- **Found by:** The clients tester, a model.
- **How it showed:** `readNext().thenAccept(process).get(timeout)` in a loop, with two timeouts before each of three messages, processed 1, 1, 2, 2, 2, 3, 3, 3.
- **Cause:** An incomplete read is returned again, so the consumers of all polls depended on one future.
- **Fix:** A repeated read skips each consumer that has not started and whose wait has ended. A skipped consumer takes no batch: unless
  another callback takes it, the next read offers it again, also a read from a stage that follows the skipped consumer.
- **Rejected, by reasoning:** cancelling those stages, since their error handlers would run; letting the first consumer that starts win, since it may fill a list that nobody reads.
- **Cost:** A skipped consumer's stage completes normally. Each repeated read visits the stages of the earlier polls.
- **Test:** `ReadAfterTimeoutTest.onlyTheConsumerOfTheLastPollGetsTheBatch` (3 of 3 cases fail without the fix), `aSkippedConsumerTakesNoBatch`, and `clients/timed_consumer_repeats_messages`.

The tracking of read stages is superseded by [reads that take a cursor](../../decisions/cursor-reads.md).

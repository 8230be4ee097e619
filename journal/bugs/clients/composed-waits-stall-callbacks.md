# Callbacks that wait for composed futures stalled all callbacks

- **Found by:** The clients' tester, a model.
- **How it showed:** 1,000 callbacks that each join `getStatus().thenCompose(getStatus)` took 55 s on 1,016 threads.
- **Cause:** A wait marks only the root of its stage. The inner future stayed behind all queued callbacks, as with `allOf` or a latch.
- **Fix:** A future that a callback creates completes in another queue than that callback's, with its own workers.
- **Result:** In one run, 176 ms on 41 threads.
- **Rejected:** By reasoning: a thread for each blocked callback [reaches the thread limit](slow-callbacks-exhaust-threads.md).
  One queue for all futures of callbacks has the same stall if a callback has made the 1,000 posts.
- **Cost:** 18 queues, which have no thread while they are empty. An unmarked wait for a future that another thread creates, as
  with `thenComposeAsync`, still waits for the queue, as does a chain of eight calls that returns to a nested queue with a backlog.
- **Test:** `CallbackQueueTest.futureThatACallbackCreatesDoesNotWaitForTheQueuedCallbacks`.

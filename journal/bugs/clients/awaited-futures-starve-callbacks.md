# Awaited futures starved all other callbacks

- **Found by:** The clients' tester, a model, as a regression of [the priority of awaited futures](waiting-callbacks-stall-futures.md).
- **How it showed:** While 64 threads looped over `readHistory().thenAccept(5 ms).join()`, a `saved` callback had not run after 30 s.
- **Cause:** All workers took awaited tasks first, and that queue was never empty.
- **Fix:** Each queue of `CallbackExecutor` has its own workers. Only a queue that cannot start one is served by the others.
- **Result:** In one run, the callback ran after 22 ms.
- **Rejected:** Alternating between the queues, by reasoning: callbacks that each wait for several futures would start faster than
  they finish, and take a thread each.
- **Cost:** Up to four threads for each queue that has tasks, instead of four in all.
- **Test:** `CallbackQueueTest.ordinaryTaskRunsWhileAwaitedTasksNeverEnd`.

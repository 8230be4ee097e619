# A backlog of blocking callbacks delays every later future

- **Found by:** The clients tester, a model (`clients/blocked_callbacks_delay_futures`).
- **How it showed:** Behind 600 blocking `saved` callbacks, `allOf(getStatus()).join()` took about 25 s.
- **Cause:** `CallbackExecutor` adds one worker for each stall of up to 50 ms, and every worker took the oldest task.
- **Fix:** Every second added worker begins with the newest task. The same wait then took 20 ms in one run.
- **Rejected, by reasoning:** adding workers faster, since tasks that share a lock would then each take a thread.
- **Cost:** While callbacks block, later ones can start first. Several workers never kept an order. A task with many blocking ones both before and after it still waits.
- **Test:** `CallbackExecutorTest.taskDoesNotWaitUntilEveryEarlierBlockingTaskHasAThread`. `taskRunsBehindManyThatWaitForIt` assumed FIFO order;
  now the task that starts last releases the others, so it still needs 101 threads.

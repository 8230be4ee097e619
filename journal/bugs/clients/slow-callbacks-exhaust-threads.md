# Slow callbacks used up the threads

Found by the tester of the clients' fixes, a model. It was a regression of the fix for [blocking callbacks](blocking-callback-stalls.md).
5,000 callbacks of 2 ms under one lock started over 1,000 threads. At the process's limit no future completed again.

**Cause.** `CallbackExecutor` started a worker whenever a task was queued and the others were busy. A failed start left its "starting" flag set.

**Fix.** Beyond four workers, one is added only after no task has been taken for 0.25 ms times their number, at most 50 ms. A fixed delay was rejected:
callbacks that hold a lock for longer would each get a thread again. A failed start resets the flag and loses no task.

**Cost.** A future waits behind queued callbacks that are slow but progress. By calculation, it waits 1.2 s behind 100 that block at once, and 45 s behind 1,000.

**Tests.** `CallbackExecutorTest.tasksThatShareALockDoNotEachTakeAThread` and `losesNoTaskAtTheThreadLimit`.

# A burst of history reads used up the threads and the heap

- **Found by:** The clients' tester, a model. The author of the fix found the second cause with the same script.
- **How it showed:** A program that starts 5,000 reads without waiting reached its limit of 1,024 threads, and did not finish.
  With only the first fix, it filled its heap of 512 MiB.
- **Cause:** Each read took a thread of the unbounded disk pool, and blocked it on one of four permits. So did each subscription
  that a message woke. Also, each dependent stage referred to its root future, and so retained the page.
- **Fix:** `LimitedExecutor` queues the reads for four workers, and the disk queries of `getStatus` for four others. A subscription's
  callback runs outside that limit. `GuardedFuture` refers to its root weakly.
- **Cost:** A history read holds its worker while it decrypts its page. Each blocked callback of a subscription still holds a thread.
- **Tests:** `DiskReadsTest`, `GuardedFutureTest` and `LimitedExecutorTest`.

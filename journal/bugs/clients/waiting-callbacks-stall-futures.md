# Callbacks that wait for a future stall all futures

- **Found by:** The follow-up tester, a model, as a regression of [the limit on new workers](slow-callbacks-exhaust-threads.md).
- **How it showed:** 2,000 `saved` callbacks that each call `getStatus().join()` stalled every future for 97 s, on 2,012 threads.
- **Cause:** The awaited completions were queued behind all the other callbacks, and each further worker started after 50 ms.
- **Fix:** `get` and `join` mark the future, also through its dependent stages, and `CallbackExecutor` runs marked completions
  first. Completing the future on the waiting thread was rejected: another callback of it could block that thread.
- **Result:** In one run, the same callbacks took 0.5 s on 73 threads.
- **Cost:** One more empty task if the wait starts after the completion is queued. A wait through `allOf`, the inner future of
  `thenCompose`, or a latch marks nothing, and waited for the queue until [a later fix](composed-waits-stall-callbacks.md).
- **Test:** `AwaitedFutureTest`.

# After `close`, a callback's `failure.getCause()` is null

- **Found by:** The clients tester, a model, as a regression of ac1d7d08.
- **How it showed:** Callbacks of `stored`, `saved`, `getStatus`, `followChannel` and `awaitMessageCount` got a bare
  `BalticException`. On c5910364 they got a `CompletionException` around it.
- **Cause:** The wrapper was a side effect of a future being a dependent stage, and `ApplicationFutures.close` bypasses the stages.
  By the same accident, `getStoredPosts` had gained a wrapper.
- **Fix:** Each public future states whether it wraps its failures, as read from the source of c5910364: composite operations do;
  single protocol calls and reads of a subscription do not. Wrapping all would break callbacks that test `instanceof`.
- **Cost:** None.
- **Test:** `FailureWrappingTest`.

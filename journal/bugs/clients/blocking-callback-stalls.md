# Two blocked callbacks stall every future

- **Found by:** A tester, a model.
- **How it showed:** While two callbacks slept, `getStatus` did not complete.
- **Cause:** The pool of two threads grew only for a `join`.
- **Fix:** See [the shared fix](stored-callback-blocks-saved.md).
- **Cost:** A thread for each blocked callback.
- **Test:** `CallbackTest#blockedCallbacksDelayNoOtherFuture`.

# A follow inside the callback of a follow hangs

- **Found by:** A tester, a model.
- **How it showed:** With two follows queued, a callback of the first that waited for a third stopped all changes of channels.
- **Cause:** The application's callback ran before the continuation that starts the next change.
- **Fix:** See [the shared fix](stored-callback-blocks-saved.md).
- **Cost:** None beyond that.
- **Test:** `CallbackTest#everyPublicMethodReturnsInsideACallback`, kind `FOLLOW`.

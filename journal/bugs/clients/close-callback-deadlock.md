# A waiting callback hangs close

- **Found by:** A tester, a model.
- **How it showed:** A callback of `saved()` that waited for a read kept `close` from releasing the directory.
- **Cause:** `close` failed the futures one by one on its own thread, before it released the store.
- **Fix:** See [the shared fix](stored-callback-blocks-saved.md). `close` also clears the interrupt flag until it has ended,
  so that it writes its checkpoint.
- **Cost:** `close` waits up to 1 s for blocked callbacks, after it has released everything.
- **Test:** `CallbackTest#closeReleasesTheDirectoryWhileACallbackIsBlocked`.

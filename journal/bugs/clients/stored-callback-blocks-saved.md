# A callback of stored() that waits for saved() hangs

- **Found by:** A tester, a model.
- **How it showed:** `receipt.stored().thenApply(done -> receipt.saved().join())` never completed, although the post was saved.
- **Cause:** The application's futures were dependents of the node's own. One thread ran both kinds of continuation, the
  application's first.
- **Fix:** `ApplicationFutures` gives the application a copy of each internal future. The node only decides its outcome; a task of
  its own on `CallbackExecutor` completes it. Internal continuations now run on the protocol thread, so a call still has one
  hand-off. A wait on the protocol thread throws `IllegalStateException`.
- **Cost:** A thread for each blocked callback. A listener that waited for a future which a disk thread completes now gets the
  exception.
- **Test:** `CallbackTest#everyPublicMethodReturnsInsideACallback`.
- **Rejected:** By reasoning: a plain cached pool can start a thread for each future of a burst. Moving listeners off the protocol
  thread would race with programs that share state between a listener and a digest, as the docs allow.

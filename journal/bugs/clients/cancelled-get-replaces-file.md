# A cancelled get replaced the user's file

- **Found by** a model, by reading; `clients/cancelled_get_replaces_file` showed it in 5 of 5 gets of 64 MiB.
- **Cause.** `getFile` checked for a cancellation before the sync, and renamed after it in any case. A timeout could also fail the future after the rename.
- **Fix.** It [claims the outcome](../../decisions/claimed-outcomes.md) between the sync and the rename.
- **Elsewhere.** A put had the same race between threads, and with the node's close; it now claims before its own rename. `getStream` began a write after
  a cancellation. An `Error` from a progress listener left the future incomplete.
- **Test.** `AttachmentCancellationTest.getReplacesItsFileOnlyIfItSucceeds`, `cancelledGetStartsNoWrite` and `errorOfAListenerFailsTheCall` failed before.
  `putLeavesAFileOnlyIfItReturnsTheReference` did not: the put's race needs two threads, and was only read.

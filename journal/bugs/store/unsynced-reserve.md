# `store/reserve` was empty after a power loss

- **Found by** a tester, a model, once, on a new store.
- **Cause.** The file was never synced.
- **Fix.** The first tick after its creation syncs it in the background, so a start does not wait for that.
- **Test.** `WriteAheadLogTest.newReserveIsSynced`.

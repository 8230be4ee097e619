# Reads that a close interrupts report a store failure

- **Found by:** A tester, a model.
- **How it showed:** About 90 of 100 pending history reads failed with `StoreException` instead of `CLOSED`.
- **Cause:** Disk steps were outside the set that `close` fails, and ran on against the closed store.
- **Fix:** Every returned future is in `ApplicationFutures`, which fails first. `DiskReads.close` refuses later reads and file
  changes, and waits for running ones.
- **Cost:** `close` waits up to 5 s for a running read.
- **Test:** `CallbackTest#closeFailsHistoryReadsWithClosed`.

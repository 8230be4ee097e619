# A callback's interrupt flag fails the next read

- **Found by:** The clients tester, a model.
- **How it showed:** The read failed with `StoreException`, and the status counted a disk failure.
- **Cause:** One task ran the callback and the next read.
- **Fix:** A task [ends with its callback](stored-callback-blocks-saved.md).
- **Cost:** None.
- **Test:** `CallbackTest#aReadCallbacksInterruptFlagDoesNotFailTheNextRead`.

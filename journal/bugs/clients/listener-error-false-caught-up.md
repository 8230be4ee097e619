# A listener's Error leaves caughtUp true

- **Found by:** A tester, a model.
- **How it showed:** After an `AssertionError` in `onLinkDown`, an offline node kept reporting `caughtUp`.
- **Cause:** Only `RuntimeException` was caught, so the Error aborted the link's teardown.
- **Fix:** Every call of a listener, for a migration too, catches `Throwable` and clears the interrupt flag.
- **Cost:** None.
- **Test:** `CallbackTest#aListenersErrorAndInterruptDoNotCutTheDisconnectShort`.

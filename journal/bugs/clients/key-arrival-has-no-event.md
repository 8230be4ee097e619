# A key's arrival has no event

- **Found by:** The clients tester, a model.
- **How it showed:** An application that read history on each event kept an empty page.
- **Cause:** A change of the key ring woke only subscriptions.
- **Fix:** It also dispatches `onPreviewChanged`.
- **Cost:** More events.
- **Test:** `KeyArrivalEventTest`.

# Chat prints the whole history on a new device

- **Found by:** The clients tester, a model.
- **How it showed:** It printed 200 earlier messages instead of the newest 50.
- **Cause:** It read its page and its offset before the catch-up, so the whole history counted as new.
- **Fix:** It prints the page on the disk before it connects. If that is empty, it prints the page once the channel is caught up
  and readable, and until then only messages that were posted after its start.
- **Cost:** On such a device, a new message of an author whose clock is slow appears only with the page.
- **Test:** `ExamplesIT#chatOnANewDevicePrintsOnlyTheNewestPage`.

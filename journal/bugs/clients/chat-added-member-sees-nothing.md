# Chat shows a new member no earlier message

- **Found by:** The clients tester, a model.
- **How it showed:** A follower that was added while it was away got 0 of 5 earlier messages.
- **Cause:** It read its only page before the key arrived.
- **Fix:** That of [the new device](chat-new-device-prints-all.md).
- **Cost:** None.
- **Test:** `ExamplesIT#chatPrintsTheEarlierMessagesOnceItsDeviceIsAMember`.

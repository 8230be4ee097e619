# A hung sync of `outbox` or `state` stopped acknowledgements

- **Found by** the author of [an earlier fix](hung-outbox-sync-stops-deliveries.md), a model, as its limit.
- **Cause.** Every sync request waited for the device's files, although a holder needs only the channel's.
- **Fix.** Acknowledgements use `syncChannelWrites`, which does not wait for those once they hang. Their failure still refuses it.
- **Left open.** Own posts need the outbox, and no channel is `caughtUp` meanwhile.
- **Test.** `HungSyncTest.answersRequestOfChannelWhileSyncOfOutboxHangs`, which was expected to fail.

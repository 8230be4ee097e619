# A hung sync of `outbox` or `state` stopped all deliveries

- **Found by** the author of the fix of [an earlier bug](hung-sync-stalls-other-channels.md), a model, as its limit. A real node delivered nothing for 30 s.
- **Cause.** `GroupCommitter` continued a round only without a channel's file.
- **Fix.** The device's files leave the rounds too. The logs are synced and delivered meanwhile, as they already were after a failed sync of those files.
- **Cost.** One blocked thread.
- **Left open.** Every sync request covers the device's files, so posts and acknowledgements wait, and no channel is `caughtUp`. A post cannot be
  `stored` without the outbox. Acknowledgements would need a request that omits those files; that was not built, since other members replace this
  holder, and a disk that hangs is a poor one. `HungSyncTest.answersRequestOfChannelWhileSyncOfOutboxHangs` is expected to fail.
- **Tests.** `HungSyncTest.deliversButAnswersNoRequestWhileSyncOfDeviceFileHangs`, and `storage/hung_outbox_sync_stops_deliveries`.

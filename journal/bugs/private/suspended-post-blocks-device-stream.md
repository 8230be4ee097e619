# A replay released a removed member's unreadable post

- **Found by** the private channels' tester, a model (`access/suspended_post_blocks_device_stream`), as a regression of
  [suspended runs](removed-member-stream-truncated.md). After an unfollow, a kill and a follow, the device stream stopped in every channel.
- **Cause:** the replay reads an unfollowed channel without checking keys. It buffered the unreadable post, which then got a record.
- **Fix:** `StreamMerger.finishReplay` empties the buffers, as they are after a checkpoint.
- **Cost:** held messages are read once more after a kill.
- **Test:** `PrivateKeyDurabilityTest#replayOfAnUnfollowedChannelKeepsUnreadablePostsSuspended`.

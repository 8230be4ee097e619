# Unopened channel breaks post order

- **Found by** a tester, a model. A device posts offline in one channel, restarts while that channel's `state` is briefly
  unreadable, and posts in another; followers' device streams deliver the later post first.
- **Cause:** PostOrder is stored only by the maintenance of an online node, so after a restart the first post must open the unrecorded
  channels. MessagingService.postMessage takes that list once, and ChannelTable.openArchive ignores a failure, so the post gets no
  dependency on the earlier one.
- **Fix:** A channel without an open log contributes its last pending post, marked as unsaved.
- **Cost:** None.
- **Test:** `RecoveredOrderTest#postNamesUnsavedDraftOfChannelThatFailsToOpen`, and
  `scripts/bugs/storage/unopened_channel_breaks_post_order.py`.

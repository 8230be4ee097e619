# Follows block saving

- **Found by** the order tester, a model, as a regression of the fix in journal/bugs/order/wiped-author-device-order.md. Following a new channel every
  0.5 s kept all posts unsent for as long as it lasted.
- **Cause:** signing waited until no followed channel was in its first comparison, also one that was followed after the post.
- **Fix:** the drafts that exist when a wait begins await only the channels that were recovering then.
- **Cost:** none beyond the original wait.
- **Test:** `RecoveredOrderTest#postWaitsForNoChannelThatIsFollowedLater`, and `scripts/bugs/order/follows_block_saving.py`.

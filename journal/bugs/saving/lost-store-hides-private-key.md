# A former follower without its store granted no key

- **Found by** the operator tester, a model (`operator/lost_store_hides_private_key`). The only member with a key had unfollowed the channel and lost
  `store/`. Another member stayed at `awaiting_key`, and `retire` exited with 0, which lost a saved post.
- **Cause:** a start archived only the logs of the store. Nothing opened a channel that was only in `identity/private-channels/`.
- **Fix:** `PrivateChannels.reopenLostChannels` makes the device a former follower of each such channel whose name it has. As after a follow and an
  unfollow, the statements return to the store and the channel is archived, so it is served and `retire` checks its keys.
- **Cost:** one empty archive for each such channel. If its log cannot be created, the next start tries again.
- **Tests:** `LostStoreKeyTest`.

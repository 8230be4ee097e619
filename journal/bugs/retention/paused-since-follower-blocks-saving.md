# `paused_since_follower_blocks_saving`

- **Found by:** The tester of the fixes of `since` and `caughtUp`, a model.
- **How it showed:** Four devices are online, and one has paused a channel that it follows with `since`; a post is never saved. the post is `stored` after 65 s, and the paused follower has missingCount=5. With either option alone it is saved.
- **Cause:** After its refusals, the follower gets offers of the history below its floor. A paused channel fetches only positions that a peer has asked it to hold, and the floor is not one of those. A `since` that was lowered during the pause had the same effect.
- **Fix:** A paused channel fetches the history of an author whose acknowledgement waits for it.
- **Cost:** That download, in a paused channel, once a post has found no other holder for 20 s.
- **Test:** `ExcludedHistoryTest#fetchesHistoryInPausedChannelAsThirdHolder`; the script `retention/paused_since_follower_blocks_saving`.

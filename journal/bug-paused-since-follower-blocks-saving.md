# `paused_since_follower_blocks_saving` (open)

- **Found by:** The tester of the fixes of `since` and `caughtUp`, a model.
- **How it showed:** Four devices are online, and one has paused a channel that it follows with `since`; a post is never saved. the post is `stored` after 65 s, and the paused follower has missingCount=5. With either option alone it is saved.
- **Cause, by reading:** After its refusals, the follower polls the excluded floor and gets offers of the hidden history. A paused channel fetches only positions that a peer has asked it to hold, and the floor is not one of those.
- **Fix:** None has been tried.
- **Test:** The script `retention/paused_since_follower_blocks_saving`, an expected failure.

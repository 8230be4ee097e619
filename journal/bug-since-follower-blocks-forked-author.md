# `since_follower_blocks_forked_author` (open)

- **Found by:** The tester of the fixes of `since` and `caughtUp`, a model.
- **How it showed:** Four devices are online and one follows with `since`; posts of an author that was once restored from a backup are never saved. the post is `stored` after 65 s.
- **Cause, by reading:** The fetch of the hidden history fails like that in lowered_since_misses_fork.py, so the floor stays open.
- **Fix:** None has been tried.
- **Test:** The script `retention/since_follower_blocks_forked_author`, an expected failure.

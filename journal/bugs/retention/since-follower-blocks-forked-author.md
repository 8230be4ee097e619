# `since_follower_blocks_forked_author`

- **Found by:** The tester of the fixes of `since` and `caughtUp`, a model.
- **How it showed:** Four devices are online and one follows with `since`; posts of an author that was once restored from a backup are never saved. the post is `stored` after 65 s.
- **Cause and fix:** Those of [`lowered_since_misses_fork`](lowered-since-misses-fork.md): the fetch of the hidden history ended, so the floor stayed open.
- **Test:** `ExcludedHistoryTest#holdsBothBranchesAsThirdHolder`; the script `retention/since_follower_blocks_forked_author`.

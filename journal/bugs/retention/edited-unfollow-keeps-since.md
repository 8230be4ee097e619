# An unfollow by editing the file kept since

A tester, a model, found it, with `scripts/bugs/operator/edited_unfollow_keeps_since.py`. A later plain follow
was `current` without the history.

**Cause.** Only the API's unfollow removed the options.

**Fix and cost.** See [journal/bugs/retention/refused-follow-keeps-since.md](refused-follow-keeps-since.md).

**Test.** `FollowedChannelsTest.startRemovesOptionsOfUnfollowedChannel`.

# A refused follow left its since behind

A tester, a model, found it, with `scripts/bugs/retention/refused_follow_keeps_since.py`. A later plain follow
omitted the older history.

**Cause.** `since` was written before the limit was checked, and nothing removed the options of a channel that was not followed.

**Fix and cost.** `FollowedChannels` removes such options at a start and before it adds a name, and writes the name last. A line
in `priorities` for a channel that is not followed is therefore deleted.

**Test.** `FollowedChannelsTest.refusedFollowLeavesNoOptions`.

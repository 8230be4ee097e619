# An unfollowed on-demand channel was downloaded after a restart

Found by a tester, a model, on 3c98c371 (`clients/unfollowed_on_demand_downloads`). Saving a post of 3 bytes received 24 MB.

**Cause.** The unfollow deleted the priority, and the next process carried the channel for its unsaved post with the normal one. The same held for `max_bytes`.

**Fix.** The channel's state records whether the last options limited it. A former follower with that record is on demand.

**Cost.** One write when the limit is set or lifted.

**Test.** `ShortSyncTest.unfollowedOnDemandChannelIsNotFetchedAfterARestart`.

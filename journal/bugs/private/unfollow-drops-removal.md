# An unfollow stranded a removal or a key

- **Found by** a tester, a model. In `access/unfollow_drops_removal`, an offline removal in a channel without messages never spread after
  an unfollow. In `access/unlinked_former_follower_never_grants`, a new member got no key from a former follower that was no neighbor.
- **Cause:** `ChannelTable` archived only logs with messages. Carriers visited an unlinked archive once, and again only for a retention policy.
- **Fix:** an empty log with private statements is an archive. Each new private statement repeats the visits, on replicas too.
- **Cost:** one visit to each online archive of a channel after a change of its roster or keys.
- **Tests:** `PrivateKeyDurabilityTest#removalInAnEmptyChannelSpreadsAfterAnUnfollow` and `#formerFollowerWithoutALinkGrantsToEachNewMember`.

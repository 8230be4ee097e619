# A device that had unfollowed an on-demand channel could not be recruited

## Problem
In seed 3000000401035 at ebbfc079, a post stayed `stored` although three other members without a limit were online. One had unfollowed the channel with an unsaved post, and stayed on demand.
It acknowledged nothing, and as a carrier it got no request to become a replica. `BudgetHistoryTest.unfollowedOnDemandChannelWithUnsavedPostCanBeRecruited` has these steps, and failed before the fix.

## Options
| Option | Result |
| --- | --- |
| The unfollow ends the priority | Not built: a phone that posts and then leaves would start to download the whole channel. |
| The model stops counting the device as a holder | Not built: once its post is saved, the same device can be recruited. |
| A neighbor that neither follows nor fetches the channel can be recruited | Chosen. The quota and the rule for metered devices apply. A cache refuses, and so does a device that is evicting the channel or whose limited follow is delayed. |

# A cursor that survived the loss of the store was not told of a pruned feed

## Problem
Seed 3000000000086 had `silent_pruning` before a change of timing hid it. `BudgetHistoryTest.cursorThatSurvivesLossOfStoreIsToldOfPrunedFeed` reproduces it
from the description, without `max_bytes`. A reader has had only its device's own posts. The device loses its store, and fetches the same posts to the same offsets, so the cursor stays valid.
`FloorGaps` gave no gap to floors within 12 hours of a log's first opening, since a new follower's readers begin above them. This reader had begun earlier.

## Options
| Option | Result |
| --- | --- |
| Give every new log a gap | Not built: a new follower that posts before its first comparison would get a needless `PRUNED`. |
| Decide by the channels that were followed before the start | Not built: `baltic follow` on a stopped node looks the same, and an unfollow hides the reader. |
| Decide by `identity/served-offsets`, which outlasts the store | Chosen. A first opening covers floors only if no log has served a message of the channel. |

## Limits, found by reading
- A gap adds nothing to the prefix hash. A cursor therefore also survives if the lost log had a gap at the same offset and the same messages after it, although the new gap may cover more.
- A restore of the whole data directory from before the channel's first read removes the served offsets too.

## A related case that I could not reproduce
Seed 3000000000069 once had `device_order`, on a commit that was never landed. It passes on aab2aefd, also with 41 other seeds for the nodes' own random numbers.

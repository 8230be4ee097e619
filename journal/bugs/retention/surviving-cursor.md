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

## Open: a cursor behind an earlier gap
A gap adds nothing to the prefix hash. A cursor therefore also survives if the lost log and the new one each have a gap and the same messages before it, in any order, although the new gap covers more.
`BudgetHistoryTest.cursorBehindEarlierGapIsToldOfPrunedFeed` is an expected failure: the reader gets an author's fourth message, and no notice of its second and third.
It needs peers that still hold every message that the reader has had, and have pruned an unread one. None of the random histories has shown it.

| Untried option | Expected result |
| --- | --- |
| A gap for each floor, none covering another | Misses a feed that has a floor in both logs. |
| A second, deferred gap before each floor's first successor | One deferred gap also covers the other floors, and readers are told twice. |
| A random term in the prefix hash for each new gap, stored in its record | Should be exact. It changes the index, the tombstones, the device stream's hash and the simulator's log. |

## A limit, found by reading
- A restore of the whole data directory from before the channel's first read removes the served offsets too.

## A related case that I could not reproduce
Seed 3000000000069 once had `device_order`, on a commit that was never landed. It passes on aab2aefd, also with 41 other seeds for the nodes' own random numbers.

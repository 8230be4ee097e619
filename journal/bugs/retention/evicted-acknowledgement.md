# A cache reported its evicted messages as an unread gap

## Problem
Five of 300 random histories with budgets had `false_pruned` (3000000000000 plus 71, 104, 221, 224 and 285). A log of each floor that a poll added showed the same
steps in the six seeds that I traced (71, 104 and 285, and 3000088800000 plus 27, 31 and 55):

1. An author repeats its request for acknowledgements of unsaved posts, also to a cache that has delivered and evicted them.
2. `ReplicaAcknowledger` polls each requested position below a floor, since it may be on a new branch, which a holder must fetch.
3. The holders answer that the position is beyond the cache's `max_bytes`. The cache adds a floor for each position: 256 in one seed, each a branch.
4. `FloorGaps` takes a floor for unread if no message of its feed is held, so readers get `PRUNED`.

## Options
| Option | Result |
| --- | --- |
| Ignore the awaited acknowledgement in `FloorNegotiator` | Not kept: the cache would still poll up to 256 positions at each retry. |
| A limited device polls no position for a request that it will not acknowledge | Chosen. A new branch still reaches it by a comparison. |

`BudgetHistoryTest.requestToAcknowledgeEvictedPostsAddsNoGap` fails without the fix. My first two versions of it passed: the cache must link
again while the posts are unsaved, and another author must have displaced the whole feed.

## Two more faults, from the next 300 seeds
| Seeds | Cause | Rule | Test in `BudgetHistoryTest`, seen to fail without the fix |
| --- | --- | --- | --- |
| 3000000100182, `device_order` | A channel's first post omitted the dependencies on logs without bytes, as if retention had emptied them everywhere. An eviction empties only this device's. This may have been the cause of seed 3000000000069 too. | A cache keeps its entry in the post order. | `postFollowsOwnPostInEvictedChannel` |
| 3000000100263 and 3000000100287, `false_receipt` | After a read error at the start, the follow is retried in 10 s. A peer opened the log as an archive meanwhile, without its `max_bytes`, and it acknowledged a post. | A limited channel that is opened in any other role is on demand until the follow. | `limitedDeviceIsNoHolderWhileReadErrorDelaysItsOptions` |

Seed 3000000003207 had the first of these too: at 54cc6b55 it fails, and passes with only that fix.

## A backup without the last tombstones
In seed 3000000300057, every member delivered a retry twice. Its author was a cache, restored from a backup that was copied during an eviction: the backup had the new floor, but not the
run with those tombstones. The author therefore signed the retry as a new post. An author now marks its posts as possible repeats if its pruned own posts may lack a tombstone.
The next pruning records the missing run, since the floor's own row then no longer shows it. `TombstoneTest.marksOwnPostAsPossibleRepeatIfBackupLacksItsTombstone` covers both moments.

# Wrong answers in random histories with budgets

Seeds are added to 3000000000000. They ran on the classes of b9538049, with the changed classes in front of them.

## Fixed
| Seeds | Cause | Rule | Test, seen to fail without the fix |
| --- | --- | --- | --- |
| 235, `false_caught_up` | A follower with `since` fetched the history below its floor for its peers. `FeedMatcher` hid a side branch of release 0.1.0 too, since a floor covers timestamp 0. | A message without a timestamp starts no hidden branch, as `findFloor` never excludes one. | `HiddenBranchTest.deliversSideBranchWithoutTimestampsBelowFloor` |
| 56, 114, 254, `page_duplicate` | A holder served every copy of a post that was signed again. The reader removes repeats only within one page. | A served page has only the earliest copy, as a local page has. | `ForkTest.servesRepeatedPostToPeersOnlyAtItsEarliestCopy` |
| None; found by reading | `ReadJob` merged consecutive sequence numbers of different branches into one range, which repeated one message and omitted another. | Only feeds with one branch are merged. | `BudgetTest.pageKeepsConsecutiveSequenceNumbersOnTheirOwnBranches` |
| 13, 179, 201, `page_duplicate` | A range extends to the next signature, and so brought the later copy that the holder had omitted. The earlier guess, a peer without the earliest copy, was wrong. | The response names the page's messages. | `CacheHistoryTest.pagesOfPeerOmitRetryThatSharesASignatureWithANewPost` |
| 142, `false_complete`, by a directed test | A stored repeat without an offset hid the peer's copy, and the local page omitted it too. | Only a stored copy with an offset replaces a peer's. | `CacheHistoryTest.pagesOfPeerKeepPostWhoseRetryIsStoredWithoutAnOffset` |
| 132, `page_order` | A cache had evicted its own head, so a reloaded draft kept a clock below its predecessor's. | A post's clock also exceeds that of the own floor. | `BudgetTest.clockOfReloadedDraftFollowsItsEvictedPredecessor` |
| 16, 74, 246, 158, `duplicate`, by directed tests | A cache had dropped a tombstone, or a cursor's hash. The seeds themselves no longer failed at bc3228e1. | See [the decision](../../decisions/repeats-at-caches.md). | `CacheHistoryTest.cacheDeliversNoRetryAfterDroppingItsTombstone` |

The first four seeds pass with the three fixes. 235, 56 and 114 were seen to fail before; 254's failure is from the plan.
Wrong guess for 235: that an on-demand holder withheld its heads. The fault needs no budget.

Costs and limits:
- Pages and previews of a feed with several branches take one range, and so one credential, per message. Not measured.
- A branch without timestamps that a store has already hidden stays hidden until `since` is 0.
- The simulator's log and `FakeLog` still serve every copy.

## The other seeds
The `false_pruned` seeds, and probably 69, are in [the entry on evicted positions](evicted-acknowledgement.md). Seed 86 is in [the one on surviving cursors](surviving-cursor.md).

## A retry that only a reader with `since` receives (an error of the model)
In seed 3000041000404, a limited author retried an evicted post and signed it again. A reader whose `since` had excluded the original delivered the
repeat, once and in the feed's order, as `docs/retention.md` says. The model knew that case only where the reader had removed messages itself.
It now also accepts it if the author was limited, `since` may exclude the original, and the delivered copy's timestamp is included.
Withholding the repeat was rejected: a lower `since` would then take the original for a copy, and deliver neither.

## 1,500 seeds from 3000041000000, at 39b34fda
Besides seed 404 above, six failed. All six pass on that build with these rules.

| Seeds, less 3000041000000 | Cause | Rule | Test, seen to fail without the fix |
| --- | --- | --- | --- |
| 1109, 1146, 1485, `silent_pruning` | A cache's gap covered every skip of the next 60 s until a message was appended. The reader had passed that gap before the later skipped messages were posted. | A cache's gap covers only the floors of its own poll. | `BudgetTest.gapCoversNoSkipOfALaterPoll` |
| 1161, `silent_pruning` | An older branch of a restored author returned across a cache's evicted floor. Without tombstones, its messages below the floor counted as ancestors, and so as backfill. Their successors were delivered without `PRUNED`. | In a log that has dropped tombstones, a gap precedes a message beside a floor whose predecessor is backfill. It is needless if the fork is exactly there. | `BudgetHistoryTest.olderBranchThatPassesAnEvictedFloorFollowsAGap` |
| 1317, `false_pruned` | A request for an acknowledgement started a poll, which waited 10 s for one peer. The message arrived and was evicted meanwhile, and the votes then added a floor at it. | A limited device awaits no acknowledgement. | `BudgetTest.pollThatEndsAfterTheEvictionOfItsMessageAddsNoGap` |
| 1300, `store_failure` | An error of the model. An eviction deleted a segment during a backup, and the restored store rightly reported it as damaged. | The model accepts that report for exactly the segments that the backup has missed. | |

A test of the first rule on whole nodes failed to reach it: a holder always offers the newest message, which then lies between the gaps.

## 2,000 seeds from 3000042000000, at a9cfcd77
| Seeds, less 3000042000000 | Cause | Change of the model |
| --- | --- | --- |
| 98, `page_order` | The documented limit of wrong clocks: a reply to a post from a fast clock sorted after a post of 14 s later, whose author was paused and had only just learned that clock. | The order by time is not required of a reply to such a post that the later author had not read. |
| 224, `stream_error` | A backup lacked an evicted segment, as in seed 1300 above. The restored device was offline, and its device stream failed with `DAMAGED`, as `docs/storage.md` says. | That error is accepted until the device has been in a quiet period for 30 s. |
| 1000, `page_order` | As 98; the later author had lost its store. | As 98. |
| 928, `false_pruned` | A restored author had signed two posts again, and retention removed those copies before the reader got them. No device can tell that they were repeats. | A post that may be repeated counts as unread. |
| 1138, `device_order` | The model ran `forget-backlog` on an author, which then released a lost post. A holder returned later. | Such a post counts as released. |

Seed 933, `duplicate`, is a fault of the product. A cache was restored from a backup with a draft and with the floor of its eviction, but without its tombstone.
It signed the draft again and marked it as a possible repeat, so its peers omitted it, but its own stream delivered it twice. If own tombstones may be lost, an own post
whose timestamp is not above the pruned ones is now backfill behind a gap (`TombstoneTest.withholdsOwnDraftBelowTheFloorIfBackupLacksItsTombstone`).
A retry by its key has a new timestamp, so that author's own stream would still repeat it. Withholding every marked post was rejected: the mark is permanent.

## 2,000 seeds from 3000043000000, at a59a9495
1,997 pass. The three others were traced after the code freeze, and none is fixed. `OpenHistoryBugsTest` has the first two.

| Seed, less 3000043000000 | Kind | Cause |
| --- | --- | --- |
| 1314, `duplicate` | A fault of the product | d8, which has no limit, pruned ten posts of d2 while they were damaged, so their tombstones have no content hash. d2 was restored, and signed seven drafts again with `may_repeat`. d8 found no tombstone, and delivered them again in both streams. |
| 792, `unsaved` | A stall of the product | d2 lost its store, and two peers announced the end of its expired feed. d4, which had pruned it, then lost its store, as the other two holders had. d2 stayed `behind` and did not sign its drafts. Its clock was 100,000 hours slow; whether the stall needs that was not tested. |
| 1872, `unsaved` | An error of the model | The author and all three holders of a saved post lost their stores, and a cache had evicted the last copy. The author waits, as `docs/catch-up.md` says. `listUnreachablePosts` counts the evicted copy, so the model does not run `forget-backlog`. |

With a model that always runs `forget-backlog` for an unsaved post, 792 and 1872 save it within 0.3 s, and pass.

A fix for 1314 was tried on that seed alone: `FeedMatcher.withholdPossibleRepeats` treats `mayRepeat && tombstones.containsPost(author, LOST_CONTENT_HASH)` as a match of the filter.
d8's reader then got `PRUNED` and no duplicate. The cost is that such a log takes every later marked post of that author as backfill, so the row should also bound the sequence numbers or timestamps.

With that change the history continued, and failed with `page_duplicate`. The cache d7 read its first pages from d1, which had only the repeats, and later pages from d5, which had the originals.
Each holder omits a repeat only if it has the earlier copy. The change does not touch that path, so the released code very likely has this fault too. Without the change, and with the duplicate ignored, the seed passes.

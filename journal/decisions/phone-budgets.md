# A phone's budgets: caches, on-demand channels and pages from peers

## Problem
By projection, a phone at the requirements' rate filled 4 GB in 3.2 days and a 5 GB plan in 3.7. Nothing freed a byte. A metered phone was
also recruited for a channel that it did not follow, and downloaded all of it.

## Decisions
| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How to evict | The existing `pruneBefore`, with segments of a 24th of the limit | A floor of its own kind: floors have caused most bugs here. |
| When a holder may evict | After `CopyTracker` has three acknowledgements, and then a durable mark, `cache.segment` | A flag in `state`, which can be lost while the log survives. The device would then count as a copy with holes. |
| Whether the mark ends | Never, for that log | Becoming a holder again needs the history below the floor, which streams cannot deliver in order. |
| A backlog above the limit | A holder answers the existing floor query with `max_bytes`: a pruned floor at half the limit, by both time and arrival | Downloading and evicting costs the data plan. Time alone trusts the authors' clocks. |
| Tombstones | At most a 16th of the limit; own posts' rows are kept | Unbounded ones grow with every message. |
| The device stream's order | Sparse segments, which keep the last record of each evicted run | Deleting from the front only: one unlimited channel keeps every segment. |
| Served offsets | Files of 16,384 offsets for a cache | One file grows by 8 bytes a message. |
| On demand | Stays in the channel's overlay, but out of the tree; peers send only its own feed's heads | Leaving the overlay makes each post and page wait for a join. |
| Pages | The preview request with `before` and a count; verified and never stored | Storing them needs branches without floors. |
| `complete` | The word of a holder that has caught up | A proof would need every feed's boundary in each page. |
| Metered devices | They refuse once with `METERED`, and accept `LAST_RESORT` | A flag in every status frame; a refusal for good can leave a post unsaved. |
| Room for own posts | Others' messages need an eighth of a segment, 4 MiB, free | Four times the reserve, which an existing full-disk test showed to be too much for small limits. |

## What the random histories found
The first 100 with budgets had 6 violations: a gap that no reader was told of when a cache skipped a second backlog (fixed in `FloorGaps`),
tombstones that were dropped too early (fixed), duplicates, and two needless `pruned` errors. A bounded store cannot remember
every evicted post, so a post that is signed again can be delivered twice by a cache. I first exempted that in the checker. A second reader
objected, since the promises have no such exemption, so it was a violation, and is [fixed](repeats-at-caches.md). The current figures are in [the plan](../plans/budgets.md).

## Costs
See the table in docs/budgets.md. In addition, an on-demand device that is the tree's root degrades the channel to announcements, and the
simulator's store has no cache mark, so only whole-node histories exercise eviction.

# Repeats at a cache that has dropped tombstones

## Problem
A log recognizes a post that is signed again by its tombstone. A cache keeps tombstones only up to a sixteenth of `max_bytes`, and then
delivered such a post twice, against promise 3. Three of 300 random histories with budgets showed it at f7feca9f, and none of the same
300 at bc3228e1, whose timing differs. `CacheHistoryTest` reproduces it directly.

## What cannot be decided
Let a cache of B bits deliver n posts of one author, whose 64-bit ids the author chooses. Once there are more possible sets of ids than 2^B,
two sets S and T leave the same state. Take a post p in S and not in T. The author loses its store, no reachable device has p or its tombstone
(retention has ended it, or it was never saved), and the app submits p. The cache and the author see the same in both runs.

Delivering p is a duplicate after S. Omitting it silently is a hidden gap after T. Waiting has no end. One answer keeps promise 3 in both runs:
not to deliver p by default, and to tell the reader. That notice is needless after S. So the limit moves from a wrong delivery to a needless `PRUNED`.

## Rule
A post is *in doubt* if the filter of dropped tombstones matches it, and its author has not signed that it has checked every message that the cache may have dropped.

| The author | Signs | A cache whose filter matches |
| --- | --- | --- |
| Has all its branches, and the post is new | Nothing, or `known_branch_ends` after a fork | Delivers it. |
| Has the post's tombstone | `is_repeat` | Gives it no offset. The original was delivered, or lies behind a reported gap. |
| Has never had a part of its feed | `may_repeat` | Adds a gap, and stores the post as backfill. |
| Is unaware of a branch | Nothing about that branch | Likewise. |

The filter takes a 32nd of the limit, rounded down to a power of two, and at most 4 MiB. It sets two bits in one word. Calculated false positives:

| Limit | 1% after | 50% after |
| --- | --- | --- |
| 8 MiB | 100,000 dropped posts | 1.3 million |
| 128 MiB or more | 1.6 million | 21 million |

A false positive costs a gap only in the table's last two rows. Those can last: an author that has lost its store after retention pruned its feed signs
`may_repeat` on every later post. Once a cache's filter is full, that author's posts reach it only as backfill and in history pages.

## Options
| Option | Why not |
| --- | --- |
| Keep every tombstone, or 8 bytes of it | It grows by 2.8 MB a day at 4 messages/s. |
| A minimum size for tombstones | It would only hide the fault from the histories, whose limits are tiny. |
| Ask a holder | A holder that joined after the pruning does not know, so the gap is still needed. It adds two frames, a round trip for each marked post, and trust in one peer. |
| Deliver with a flag | A duplicate all the same. `backfill=true` gives this to a reader that prefers it. |
| The gap without a filter | Every post of an author with `may_repeat` would be withheld from the first dropped tombstone on. |
| The filter without `known_branch_ends` | A feed stays forked after its merge, so a full filter would withhold that author for good. |
| Sign the highest sequence number that two branches share | Shorter, but it misses a third branch that ends below that number. |

None of these was built.

## Cursors
A cursor is checked by the prefix hash of its offset, which was dropped with the tombstones. It then passed, so the cursor of a replaced store got `PRUNED`,
and its reader could repeat a message. The same counting argument applies, and such a cursor now gets `OFFSET_MISMATCH`, in the device stream too.
The cost is that a reader which merely lags that far must read from the start. A cache keeps the hashes of 4,096 offsets at any limit, so that cursors survive `evict`.
The histories never reach that count; `DroppedTombstoneTest` and `DeviceStreamTest` do.

Hashes of offsets in the filter would accept every cursor once it is full. A list of a replaced log's served cursors does not survive a restore of the whole directory.

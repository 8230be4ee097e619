# Comparing large sets

## Problem

Release 0.1.0 sent one hash for every 16 heads, and scanned the whole vector for each frame of the answer. With 12,000
messages missing, 40,000 feeds took 17 s and 50,000 never finished. Message counts decided who was behind, which
retention makes meaningless, and a lower head on another branch was never returned (A2). Revocations had a second
mechanism, which sent the whole set.

## Options

The byte counts are calculated; only the chosen one was built.

| Option | 900 of 1,200 heads differ (the usual return) | 12,000 of 200,000 | 10 of 200,000 |
| --- | --- | --- | --- |
| Send the vector | 31 KB | 5.2 MB | 5.2 MB |
| Rateless IBLT, 1.35 symbols of 35 bytes for each element of the symmetric difference | 85 KB | 1.1 MB | 1 KB |
| Buckets by last activity | Needs clocks that agree | | |
| Ranges of key prefixes (chosen) | 32 KB, one round trip | 1.7 MB, two | 23 KB, two |

A changed head is two elements of the symmetric difference, so the IBLT is worst in the case that matters most, and it
costs a pass over the set for each peer unless its symbols are kept up to date. Prefix sums are updated in
logarithmic time. `SetReconcilerTest` measures under 30 KB for the last column.

## Lower heads

The review's fix for A2 was to return every head that differs. A returning phone would then upload 23 KB on each of a
dozen links, ahead of its requests, and each laptop would look up 900 old positions on its disk. So the first comparison
still presumes that a lower head lies on the peer's branch. If it does not, the hashes keep differing, and the peer
opens a comparison of its own some seconds later, as the requester, which gets everything. A usual catch-up has ended by
then. Those repetitions use the bulk lane.

## What failed

The property test found three faults in my first version, all in ending a comparison.

1. A restart abandoned the comparison that the peer was waiting for, while the peer ignored the new opening for its
   weight. Only the first two openings of a link now yield to each other.
2. Answers are sent as soon as they are known, so they overtake the end of the turn that they answer, and cleared the
   flag that let it end. The turn is now a token.
3. An end that had restarted answered a first opening which its sender had already dropped.

# A store that does not age

All figures are from real processes with the C1 compiler, on a shared 32-core virtual machine at a load of 6 to 40.
Timings of one configuration varied by up to 60% between minutes.

## Problem

Store format 2 replayed every record header at each start and kept 40 bytes of heap for each message, 244 for an own
post. With 14 million messages it ran out of its 512 MiB while opening (findings A5, S2). It kept descriptors for each
channel (S5), compared 32-bit hashes and CRCs (B6, W8), and acknowledged writes to deleted files (W7).

## Options for the index

The same four rows for each message, 1,200 Zipf authors, a commit every 4,096 messages:

| Index | For each message, new process | Opening | File for a million messages |
| --- | --- | --- | --- |
| H2 MVStore 2.3.232, empty | 24 to 46 µs | 54 to 68 ms | |
| The same after a million | 85 to 111 µs; 1.8 KB written | 180 to 200 ms | 674 MB |
| Sorted runs, migrating 14 million, with all merges | 15 µs | 102 ms | 98 MB |

MVStore had a 4 MB cache and little tuning. A copy-on-write B-tree rewrites a leaf for each author at each commit, while
the whole append used to cost 4 µs. SQLite was not measured again: the earlier research had 330 ms to load it, and 2 MB and
three descriptors for each database. So the index is a small log-structured merge tree whose write-ahead log is the segments.

Three choices keep it small:

- **Segments and `.index` files stay as they were.** A migration, a rebuild after damage and a start are then the same
  replay from different checkpoints.
- **An append writes its decisions into the header.** It compares whole hashes and payloads once, and a replay needs
  neither. Format 2 headers are replayed by the old rules, so a message that 0.1.0 hid through W8 stays hidden there.
- **Rows are never updated.** A repair adds a row that is consulted only after a failed read.

## Results

docs/storage.md has the runs up to 30 million messages: start +7%, catch-up +6%, restart +5%, at most 101 MiB.

| Store alone, one run each | Format 2 | Format 3 |
| --- | --- | --- |
| Open 14 million messages | Out of memory | 102 ms, 2.8 MiB |
| Migrate them in a 48 MiB heap, killed twice | | 206 s in total, +1.4 GB |
| Open a million own posts | 4.1 s, 240 MiB | 0.17 s, 5.8 MiB |
| Each of those posts, with two lookups that miss | 21 µs | **145 µs** |
| Open 200,000 feeds | 0.94 s, 97 MiB | 0.66 s, 19 MiB |
| One message to each of 12,000 of them, checkpoints included | 14 µs | **94 µs** (70 among 12,000 feeds) |
| Bytes written for a live 1 KB message with its own sync | 5,451 | **5,690** |
| Ingest 115,200 in bulk, checkpoints on the same thread; three runs | 315,000 to 380,000/s | **173,000 to 216,000/s** |
| Serve them | 288,000 to 307,000/s | **189,000 to 247,000/s** |

The bold figures are what bounded memory costs. Bloom filters would remove most of the first; they are not built.
S6 is not improved: a sync writes whole pages, so only fewer syncs can help.

## Tuning, and wrong guesses

- **I expected the 36,000-message catch-up to be unchanged, since it needs no checkpoint.** On one core, shared with the
  source, it took 1.90 s against 1.52 s in the benchmark sandbox, and about 10% more CPU here. A profile blamed warm-up:
  202 compiled store methods against 94, and the concurrent collections in the interpreter. The memtable now queues
  extents and builds rows at the first search, and an append to a feed's only branch skips the placement loop. These were
  measured only together. Over seven alternating batches the median is now 1.68 s and 1.13 s of CPU, against 1.81 s and
  1.17 s for format 2: equal within the noise.
- Presorting a checkpoint's rows by abbreviated primitive keys gave 155,000/s against 149,000/s, and was removed.
- A separate cache for inner pages gave 94 µs against 103 µs among 200,000 feeds.
- Coalescing a source's reads was not built. With 1,200 interleaved Zipf authors, about one read in eight has a neighbor
  within 8 KB (calculated). An evicted page cache adds only 0.06 s to the catch-up on this disk.

## 12,000 missing messages among 200,000 feeds

The target is 1.5 times the same among 12,000 feeds, on one core. Three batches of three alternating runs had ratios of medians of 1.14,
1.13 and 1.41 before any change, and five runs of the final build 1.28, with single pairs from 1.00 to 1.64. The load was 22 to 77, so
whole runs cannot show a gain of a few percent; the figures below are CPU samples. The receiver's gap is about 0.3 s in
`FeedTable.findFeed`, whose pages miss the cache, and 0.3 s of collections: the heads survive five full ones. Reconciliation adds under 0.1 s.

| Change, three alternating runs each | `findFeed` before, after | Outcome |
| --- | --- | --- |
| Decode a leaf only up to the key, and do not cache it | 0.60, 0.62 of the verification time | Dropped |
| `contains` answers from the vector | 662, 722 ms | The read moved to `getFloors` |
| Also, `getFloors` knows that the log has no floor | 664, 678 ms | It moved to `canAddBranch` |
| Also, a longer feed is accepted before `canAddBranch` is asked | 650, 534 ms | The last three are kept: about 2% of a run |

A log with floors gains nothing from them. The remaining read is the author's credential, which verification needs. Heads in primitive arrays
would shorten the collections; that was not built.

## Compression of old segments

A 32 MiB segment of 1 KB messages of English prose. A random read of a plain segment took 19 to 33 µs.

| Deflated chunk | Segment | Random read |
| --- | --- | --- |
| 4 KiB (chosen) | 20.2 MB | 66 µs |
| 16 KiB | 18.0 MB | 184 µs |
| 128 KiB | 15.8 MB | 787 µs |

Serving a feed is a random read for each message, so small chunks win. Deflate is used because the platform always has it.
Regrouping old messages by feed would allow large chunks and drop most signatures, but changes every position in the
index; it was not tried. The header's codec field is reserved for that.

## What the new tests found

- A model of floors, forks and pruning: a pruned message was delivered again as the prefix of a fork; and a rebuild gave a
  backfilled branch the wrong last hash once the branch above it was pruned.
- A pruning whose checkpoint had failed on a full disk was never retried.
- A history page reported damage when pruning deleted a segment during the read.
- Fuzzing: a checkpointed record that ended beyond its cut segment made every append fail; and a header that differed
  from its body repeated the segment's check without end.

# The store's stalls and its CPU time

One flipped index bit stalled a whole node for 24 s, one failing file failed every sync, large messages left segments
uncompressed for good, and a return cost more CPU time than in release 0.1.0. All timings are of real processes on four
reserved cores of a shared host at a load of 35 to 70, so only alternating runs compare.

## Stalls

| Cause | Change | Rejected |
| --- | --- | --- |
| A rebuild on the protocol thread | It runs on a disk thread. The old index answers what it can, and appends fail. The slowest save in another channel took 0.1 s during a rebuild of a million messages. | Doing the same when a log opens: a partial log looks like an old disk to cursors, floors and the own feed. A start still waits. |
| The sync before a new segment | The new segment's first sync syncs its predecessor. A recovery drops an unsynced segment whose predecessor is torn. | Starting a segment only while the last is clean: a slow disk never is. |
| Rewrites of `outbox` and `state` | They are part of a commit. Updates during one wait in memory. | |
| One failure for all callbacks | A callback names its channel. | |
| One segment compressed for each checkpoint | A pass for each new segment and each start, with its progress in a file. | Sampling all segments at each start: it grows with the history. |

## CPU time, each change alone

| Change | Before | After |
| --- | --- | --- |
| The device stream keeps its file open and its last records in memory: ms for a live message on a phone | 2.99, 2.94, 2.70 | 2.89, 2.57, 2.69 |
| Live messages are delivered from memory: the same | 2.89, 2.57, 2.69 | 2.56, 2.96, 2.53 |
| Two system calls less for each sync, and no tree of offsets: the same, with channel streams | 2.90, 2.89, 2.67, 2.96 | 2.81, 2.67, 3.10, 2.64 |
| A page of history is selected without indexing the memtable: ms for the first page after 20,000 messages | 14.4, 9.2, 12.4 | 4.9, 5.9, 3.8 |
| Queued frames are not linked: a source's full collections in three catch-ups of 115,200 messages | 19, 22, 20 | 13, 11, 9 |
| The same: its pauses, in ms | 984, 960, 1,077 | 791, 763, 590 |

The first three gains are within the noise. They stay because the profile had 1% to 5% in each removed stage.

I expected the source's collections to come from the cache of index pages. They came from the transport: a dead frame in the
old generation pointed to the next, so every young collection promoted all frames sent since.

## What did not move

| 115,200 messages | 0.1.0 | d823aec | Now |
| --- | --- | --- | --- |
| Ingested, thousands a second | 210, 250, 271 | 129, 137, 158 | 147, 140, 146 |
| Served, thousands a second | 196, 219, 227 | 155, 164, 172 | 169, 151, 149 |
| Loopback catch-up, median of three, s | 1.25, 1.50 | 1.79, 1.62 | 1.70, 1.65 |

- Ingesting takes 7 µs a message, of which 1.9 are checkpoints: two index rows for each message, sorted and encoded. 0.1.0
  had no index on the disk. The POST rows cannot be dropped for other authors, because a fork needs those of its whole feed.
- Serving takes 6 µs, of which 3.5 are one `pread` for each message. A feed's records are 10 KB apart even for the busiest of
  1,200 authors, so longer reads copy more than they save. Mapping the segments counts against the resident size, and turns a
  cut file into a fatal signal. Only rewriting sealed history by feed would remove these reads; it was not built.
- Both processes together use about 5 s of CPU time for that catch-up, and the store a quarter of that. On four cores,
  1.0 s needs savings in the transport and the compiler too.
- With 500 channels, the device stream delivered 1,100 to 2,000 messages a second in a test JVM, with or without a shortcut that
  checks only the oldest held run. I had blamed the comparison of all runs with each other. The time is in decoding and
  checking 499 dependencies for each message, so the shortcut was dropped.

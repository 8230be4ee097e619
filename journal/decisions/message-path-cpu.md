# A message's CPU time above the transport

On one-core machines a return's wait is its CPU time times the contention. The targets were 25 µs a message for an eight-hour return
at 15% of a core, 2.7 s for a one-hour return and 1.7 ms for a live message. I expected the store to hold whole stages worth a
third. **It does not**: everything from the frame to the app is about 35% of a receiver, in parts of at most 7%.

## Method

`fleet run` with six laptops, three channels of 1,200 Zipf authors and 12 posts/s. The host was at a load of 25 to 55, under which
everything takes 1.5 to 2 times its idle time. Variants therefore ran as different phones of one fleet, at the same time on the
same four cores, each with its own jar and options. Equal variants then differ by 2% to 3%.

## Where the time was

Shares of async-profiler's samples at 92a79b2. The profiler inflates the compiler's share. The µs are the night's share of an
unprofiled 58 µs a message.

| Stage | Hour | Night | µs | Night's sources | Live, phone |
| --- | --- | --- | --- | --- | --- |
| Packets, sends, the emulated link and the event loop | 29% | 36% | 21 | 55% | 31% |
| C1 compiler; class loading | 21%; 5% | 8%; 1% | 5.6 | 9% | 13% |
| Collector | 5% | 9% | 5.5 | 2% | 1% |
| Reconciliation and other protocol code | 10% | 9% | 4.9 | 6% | 11% |
| Ed25519 | 7% | 4% | 2.6 | | 4% |
| Append | 4% | 6% | 3.4 | | 6% |
| SHA-256 and its input | 2% | 5% | 2.9 | | 1% |
| Parking and waking threads | 3% | 4% | 2.3 | 7% | 7% |
| Reading back for the app; serving | 2% | 4% | 2.2 | 2%; 6% | 3% |
| Syncs | 2% | 2.5% | 1.5 | 3% | 11% |
| Checkpoints, with both rows of each message | | 2% | 1.3 | | 4% |
| Decoding and encoding frames | 2% | 2% | 1.3 | 2% | 2% |

Three suspects were innocent. Nothing is hashed twice. The test for compressibility is 0.1% of a source. No hot loop lacks an
intrinsic: SHA-256 and Ed25519 are native, and C1 has CRC-32C and array copies. Only copies between `ByteBuffer`s are native calls.

## Changes

| Change | Result |
| --- | --- |
| The ranges of one turn are verified as a batch | Hour: 5.12, 5.30, 5.20 s to 5.03, 5.32, 5.07 |
| With it: one native update for each hash, and records read into a reused buffer | Hour: 5.03, 5.19, 4.98 s. Night, one pair: 20.2 to 19.1 s, of which the workers 0.3 and the collector 0.3. The two were not measured apart. |
| A checkpoint sorts one word for each conversation row, scans cache no further leaves, and 4,096 credentials are cached | Loopback RSS 110, 110, 111 to 103, 105, 106 MiB, at equal CPU time. Night: 128 to 124 MiB, but **collections rose from 1.7 to 2.4 s** |
| So: a young generation of 18 MiB, 30% of free old space, fuller survivor spaces | Night: collections 1.92 to 0.97 s, 20 full ones to 5, 18.9 to 17.8 s in all; 117 to 129 MiB |
| No inlining of protobuf's runtime | Hour: 5.03, 5.19, 4.98 to 4.90, 5.17, 4.98 s, and 3 MiB less |

The old generation is sized from its live data, so a lower peak left less room between full collections. Saved memory has to be
given back as headroom before it saves time.

## What failed

| Option | Result |
| --- | --- |
| Compile thresholds of 32, 400 and 1,500 calls (the default is effectively 128) | Hour: -2%, +7%, +21%. At 1,500 the compiler saves 0.2 s and the interpreter costs 1.3. |
| An eightfold threshold for the 2,400 methods that callers inline anyway; for getters and constructors by pattern | +15%; +1%. Small methods compile cheaply, and a long list of commands slows every lookup. |
| Fewer C1 passes; earlier compilation of loops; a tenuring threshold of 1 | Within 2% |
| Opening three logs in parallel | A start took 445 ms instead of 423 on four cores, and 740 instead of 696 on one (medians of 15). Each thread interprets the replay. Reverted. |
| Dialing before the logs are open, for which a start waits 35 ms in the median | The first message came after 0.83, 0.80, 0.87 s against 0.84, 0.82, 0.82. Not kept. |

Not built, with their measured bounds: a reader on arrays (decoding is 0.33 µs a message); one write for a whole frame (0.5 µs for
each KB of short ranges, but a full disk would then fail after the append); delivery on the syncing thread (3% of a live message).

## Against 0.1.0

278c67cf and 0.1.0 ran at the same time on the same four cores, at a host load of 40 to 70. All targets are missed.

| CPU time | Now | 0.1.0 |
| --- | --- | --- |
| One-hour return, with 14 s of live traffic, s | 5.86, 5.46, 5.15 | 4.51, 4.68, 4.56 |
| Of that: protocol thread; compiler; disk threads; workers; collector | 2.70; 1.20; 0.54; 0.54; 0.22 | 2.29; 0.84; 0.36; 0.69; 0.15 |
| Eight-hour return at 15% of a core, twice | Unfinished after 99 s: over 43 µs a message | 78 s, 36 µs |
| Live message on a phone, ms | 3.14 | 2.84 |

Later, on shared cores, that return finished in 108 s at 48 µs. At a load of 15 to 25, de617ed4 took 90 s and 39 µs; the two commits are equal side by side.
In a JVM with default options the one-hour return takes 18 s of CPU time, 10 of them in C2, and 260 MiB.

## What is left

A return compiles 4,100 methods, and no package has a tenth of that code. A signature costs 50 to 80 µs, and a one-hour return has
one for every ten messages. The targets need fewer wake-ups for packets, and code that is compiled before the process starts.

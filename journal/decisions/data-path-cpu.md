# CPU time of a return, a live message and a post

The aim was half the CPU time of a one-hour return and of a live message, and a quarter of an idle second's. **All three were missed.**

## Result

4dfb187f and 0ec466bf, which has everyone's changes, ran alternately three times on a 32-core AMD EPYC virtual machine. Each run had
`measure_cpu.py --seed 11` on 12 cores, beside five `measure_post_rate.py` on four cores each. They shared one disk, and probably
physical cores, so all figures are worse than on an idle machine.

| Measure | 4dfb187f | 0ec466bf | Change |
| --- | --- | --- | --- |
| Return, mean of six phones, s | 7.01, 6.64, 6.53 | 6.14, 5.93, 5.75 | 12% less |
| Live message on a phone, ms | 2.31, 2.25, 2.44 | 2.09, 1.97, 2.04 | 13% less |
| On a laptop | 3.76, 3.65, 4.13 | 3.97, 3.73, 3.99 | None |
| Idle second on a phone, ms | 5.4, 5.3, 5.5 | 6.5, 6.2, 6.9 | **20% more** |
| RSS, MiB | 131, 132, 134 | 132, 132, 131 | None |

The idle window starts 2 s after the last post. In local runs the compiler explained about half of its increase. I did not trace the rest.

| Posts a second, channels | 4dfb187f: live p99, s | Unsaved | 0ec466bf: live p99, s | Unsaved or refused |
| --- | --- | --- | --- | --- |
| 1,000 in 50 | 12.5, 14.1, 14.6 | 780, 1,446, 1,889 | 6.7, 2.9, 4.6 | 1,669, 1,922, 1,471 |
| 1,500 in 50 | 15.2, 13.5, 14.2 | 5,737, 6,089, 5,500 | 3.8, 4.1, 6.5 | 5,152, 5,187, 4,272 |
| 200 in 500 | 10.4, 10.9, 10.4 | 174, 422, 168 | 6.2, 4.1, 1.2 | 0, 0, 0 |
| 4,000 in 1 | 4.8, 2.8, 3.9 | 0, 0, 0 | 1.3, 0.9, 2.4 | 3,738, 1,520, 0 |
| 6,000 in 1 | 12.1, 10.7, 10.4 | 3,902, 0, 0 | 1.5, 2.4, 1.9 | 17,394, 15,646, 12,487 |

**Neither build sustained any of these rates here.** The single local run below, which sustained 1,000 in 50, is unconfirmed. 0ec466bf refuses
posts while its event loop is late (`PostAdmission`), and the testbed's client does not repeat them. That lowers its latencies, and probably
explains why it saved fewer posts in one channel.

## Method

`measure_cpu.py` (six laptops and six phones on disk, behind emulated links) ran for two or three variants at the same time, on a 32-core
host with a load of 20 to 40. Equal builds then differ by 1% for a return and 5% for a live message. Each row is one such run.
Profiles are async-profiler's, cut to the tool's time windows. Instruction counters were unavailable.

## Roofline

| Work | Floor | 4dfb187f | 0.1.0 |
| --- | --- | --- | --- |
| Return of 36,000 messages in 3,260 feeds | 0.4 s: a signature for each feed, a hash, a decryption and a write for each message | 6.1 s | 3.5 s |
| Live message, phone | 0.7 ms: a wake-up, a signature, a sync and a delivery | 2.2 ms | 1.67 ms |
| Idle second, phone | | 5.5 ms | 5.2 ms |

Those three were measured under the profiler. The floors are from the earlier research.

| Part of a return, ms | 4dfb187f | 0.1.0 | Why it has grown |
| --- | --- | --- | --- |
| C1 compiler | 1,350 | 670 | 5,900 methods run often enough to be compiled |
| Protocol thread | 2,440 | 1,430 | Headers, evidence, the index, and a transport in Java instead of a native one |
| Disk threads | 710 | 240 | History pages for previews, served offsets, checkpoints |
| Verification | 460 | 500 | |
| Collector | 290 | 90 | |

Compiling, interpreting, linking and collecting are about half of a return. No method of the product has more than 3%. So half of
4dfb187f is below 0.1.0, which has no headers, previews or evidence. Class loading is not the gap: of 4,300 classes, 60 miss the archive.

## Each change

| Change | Gain | Cost |
| --- | --- | --- |
| [Batches for leaves](push-batches.md) | Live message on a phone 2.28 to 1.94 ms | Live p99 up by 80 to 170 ms |
| One sync for a batch | 1.96 to 1.81 ms; 0.9 to 0.5 syncs a message | 20 ms more |
| The interpreter checks its counters every 32 calls instead of 128, with less inlining | Return 5.27 to 5.09 s; live 2.14 to 1.92 ms, laptop 3.65 to 3.37 | None measured |
| One preview event a second for pushes and evidence | History reads fell from 3.5% of a return to under 0.8% (profile) | A live message appears in a preview up to 0.5 s later |
| A range keeps its encoding | A laptop's 1.2 encodings a message became 0; about 1% (estimate from the profile) | A copy of each own range |
| Dependencies are looked up in the index | About 5% under load, and 0.5% of a return (profile) | A damaged record is found by a later read |
| Evidence scans skip offered feeds | About 1% of a return (estimate; not measured alone) | |

The earlier finding that thresholds of 30 calls gain nothing had a cause: `Tier0InvokeNotifyFreqLog` made every threshold below 128 the same.

| Did not help | Result |
| --- | --- |
| Thresholds of 400 calls | Return 5.10 to 5.61 s. Compiling fell by only 0.1 s. |
| Earlier compilation alone | Return 4.85 to 4.83 s, live 2.31 to 2.17 ms |
| Less inlining alone | Return 4.85 to 4.79 s, live 2.31 to 2.35 ms |
| A young generation of 10 MiB and a heap of 26 | RSS 131 to 125 MiB, return 5.10 to 5.36 s. Not adopted. |

A phone's RSS is 50 MiB of heap, 39 of class archive, 10 of compiled code and 13 of the JVM's own code. Its live heap is 12 MiB.

## Posts to many channels

`scripts/benchmarks/measure_post_rate.py`: five nodes on four cores, 1,000 posts a second in 50 channels, under the profiler.

| Variant | Live p50 / p99, ms | Unsaved at the end |
| --- | --- | --- |
| Before | 3,260 / 19,137 | 1,681 |
| A header's extension is parsed once, a draft is built once, and saved posts leave the stored dependencies | 1,163 / 10,617 | 0 |
| Also a window of 16 unsaved batches for the device | 95 / 322 | 0 |

With a window for each channel alone, a late holder caused requests to all peers, relayed acknowledgements and repairs, which made it later
still. The device's window makes each channel wait 10 ms for each unsaved batch, at most 400 ms, so ranges grow instead.

- A limit on the *rate* of ranges would also slow a client that waits for each save. I did not build it.
- The parsed extension is held weakly. A strong reference would add about 500 bytes to each draft of a full outbox (estimate).
- I first dropped a dependency whenever its post was saved. A test showed that one whose sequence number is too high, after damage to the
  outbox, must stay for its release.

The same build did not sustain 2,000 a second in 50 channels (p99 12 s), 500 in 500 channels (12 s), or 6,000 in one (3.7 s), on four
shared cores. With 500 channels each header names all others, which is about 10 KB and 2.7 ms for each post and node.

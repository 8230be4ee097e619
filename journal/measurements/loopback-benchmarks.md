# Loopback catch-up, the other systems, and the three interfaces

Unless noted, figures come from an otherwise idle 32-core AMD EPYC virtual machine, with each benchmark confined to 8
cores. Its host has other tenants, and identical runs differ by up to 1.8 times.

## Catch-up beside the other systems

One session, commits `4e51cdf` (baseline) and `46f9edf` alternately, 1,200 authors, 1,024-byte payloads, seconds. Each
group of three is one source process and three new receivers. Every run was verified from the reopened store.

| System | 115,200 messages | 12,000 messages | Peak RSS, MiB |
| --- | --- | --- | --- |
| Baseline | 2.18, 1.91, 1.79; 2.10, 1.58, 1.76; 1.86, 1.65, 1.47 | 0.77, 0.55, 0.53; 0.70, 0.48, 0.49; 0.64, 0.49, 0.52 | 80 |
| `46f9edf` | 1.35, 1.36, 1.36; 1.23, 1.04, 1.00; 1.77, 1.60, 1.30 | 0.51, 0.39, 0.37; 0.42, 0.34, 0.33; 0.52, 0.41, 0.39 | 88 |
| Baseline, `--warm` | 1.71; 1.11; 1.09 | | 91 |
| `46f9edf`, `--warm` | 1.04; 0.84; 1.09 | | 96 |
| The same with C2 | 0.77; 0.66; 0.88 | | 147 |
| The same with 16,000-byte packets | 1.00; 0.61; 0.80 | | 102 |
| Scuttlebutt (Buttwoo) | 18.1, 17.0, 16.3 | 2.51, 2.07, 1.81 | 1,343 |
| Hypercore | 20.2, 22.1, 20.8 | 3.98, 4.08, 4.23 | 839 |
| NATS JetStream, no cryptography | 0.71, 0.72, 0.84; 1.01, 0.74, 1.04; 0.75, 0.67, 0.68 | 0.17, 0.15, 0.17 | 96 |

| Target | Median against median | Our median against their fastest run | Against their earlier reference figure |
| --- | --- | --- | --- |
| 8 times Scuttlebutt | 12.6 | 12.1 | 6.4 (8.7 s) |
| 3 times, at 12,000 messages | 5.3 | 4.6 | 3.0 (1.16 s) |
| Warm, within 1.5 times NATS | 1.41 | 1.55 | 2.2 (0.48 s) |

The first two hold on one machine, and the third is on the line. The other systems ran 1.4 to 1.9 times slower here than
their reference figures, so the last column compares different conditions.

The bottleneck is the two protocol threads, which are nearly equally busy. Of the source's, 41% is the store's reads
(segment-log.md), and most of the rest is QUIC's work for each of about 95,000 packets. The receiver's is 20% store.
Verification runs beside them. The gain since the baseline came from the transport and from class-data sharing
(transport-cpu.md, process-start.md). C2 and large packets would each close the gap to NATS, and neither suits a phone.

Tried without a gain, on a machine with a load of 25 to 45:

| Change | Without | With |
| --- | --- | --- |
| Four compiler threads, 12,000 messages (the single one looked saturated) | 0.60, 0.50, 0.48; 0.57, 0.50, 0.42 | 0.66, 0.43, 0.45; 0.88, 0.64, 0.70 |
| A 16 MiB young generation, 115,200 messages | 1.71, 1.53, 1.45; 1.60, 1.45, 1.46 | 1.78, 1.57, 1.60; 1.87, 1.51, 1.50 |
| Netty's pooled allocator | the same | 1.59, 1.40, 1.37; 1.67, 1.47, 1.39 |
| C2 in a new process | 2.54, 2.06, 2.32 | 2.71, 2.36, 2.41, and 150 MiB |
| One native call for each hash, from a direct buffer; µs to verify 128 messages | 299, 322, 330 | 316, 342, 356 |

## Live broadcast beside GossipSub

100 processes on 8 cores, 4 messages/s of 1,024 bytes from random authors, no link delay, one run each (`cb77f6c`).
Ours is `fleet run` with 100 laptops in one channel, 97 of them behind emulated cone NATs, and 300 posts.

| | Copies for each delivery | IP bytes for each payload byte | p50, p99 in ms |
| --- | --- | --- | --- |
| Baltic Relay | 1.025 | 1.91 | 25, 102 |
| GossipSub | 7.44 | 18.4 | 22, 62 |

GossipSub has the lower latency. It stores nothing and excludes 60 warm-up messages. Our figure includes the first
messages of cold JVMs, and two syncs: the author's and the reader's.

## The library, HTTP and the command line

`./baltic bench api`, commit `691cd8f`, medians of three runs. Each cell is library / HTTP / command line. Posts count
when saved, with 16 in flight; the command line posts with `--lines`, and its figures include its JVM's start.

| Messages, authors, bytes | Read, thousands/s | Saved posts/s | One save, ms | Node's RSS, MiB |
| --- | --- | --- | --- | --- |
| 20,000, 120, 100 | 174 / 134 / 70 | 3,623 / 1,989 / 1,771 | 2.6 / 5.0 / 217 | 82 / 87 |
| 20,000, 120, 1,024 | 151 / 51 / 50 | 2,640 / 1,746 / 1,413 | 3.4 / 4.6 / 224 | 82 / 88 |
| 2,000, 120, 65,536 | 8.7 / 1.7 / 2.1 | 569 / 494 / 167 | 6.5 / 8.5 / 271 | 91 / 99 |
| 200,000, 120, 1,024 | 257 / 105 / 130 | 3,113 / 1,640 / 1,517 | 3.3 / 4.8 / 266 | 100 / 105 |
| 20,000, 1,200, 1,024 | 166 / 66 / 55 | 3,537 / 1,965 / 1,437 | 2.5 / 4.1 / 220 | 83 / 89 |

Ten times the history costs 18 MiB and 0.2 s of start-up, and ten times the authors cost 1 MiB. The first measurement
showed three gaps (`dd3a80c` against `691cd8f`, alternately):

| Gap | Cause and fix | Before | After |
| --- | --- | --- | --- |
| Bursts of 64 KiB posts, saved/s | They overran the live lane, so each waited for a 90 ms retry. The publisher now waits for room. | 174, 179, 175 | 433, 569, 610 |
| `post --lines` at 1 KiB, saved/s | One request and one sync for each line. Lines are now batched. | 405, 437, 458 | 1,413, 1,649, 1,280 |
| `tail --json` at 64 KiB, messages/s | It decoded and encoded text. It now copies bytes. | 1,053, 896, 950 | 1,888, 2,338, 2,133 |

I first blamed the outbox's compaction for the first gap, but a memory file system gave the same rate (185/s against
166/s). Reading ahead did not speed up HTTP (50,000 to 69,000 messages/s before, 47,000 to 68,000 after). It remains
the largest gap: at 64 KiB it has a fifth of the library's rate, probably because C1 has no Base64 intrinsic.
`post --lines` at 64 KiB did not gain either (180 to 208/s before, 166 to 197/s after).

### Base64, and a client that was the limit

A profile confirmed the guess: Base64 was 47% of the HTTP thread at 1 KB and most of it at 64 KiB, about 200 MB/s. Two
changes followed: a batch is encoded on all cores, and a raw format has no Base64 at all. The first result was poor, 2,033
and 3,838 messages/s at 64 KiB, because the benchmark's `HttpClient` was itself the limit. It now reads through a blocking
connection, so **these rates are not comparable with the tables above**. Five cores, a host load of 30 to 45, thousands/s:

| Payload | Library | JSON, one thread | JSON, all cores | Raw |
| --- | --- | --- | --- | --- |
| 1 KB, 100,000 messages | 215, 225 | 107 | 131, 133 | 193, 201 |
| 64 KiB, 4,000 messages | 14.5, 17.8 | 3.6 | 4.2, 4.0 | 12.4, 11.1 |

Batches of 512 KiB that end at a record's end also raised the library's own rate (node-cpu.md).

## The warm catch-up, second attempt

Under a load of 30 it took 1.33 s, and NATS 1.01 s on the same cores. The source's protocol thread needed 1.44 s for each
catch-up, of which 0.62 s was reads: 5 µs for each message, mostly cache misses in the page cache's tree, in the copy and
in the index. The receiver's needed 1.19 s, of which 0.23 s was the store. So even free reads would gain 17%. Reading a
range on several threads could approach that on loopback, and would cost CPU time everywhere else; I did not build it.

## A regression that only loopback showed

Timing the start of this work against its end showed less CPU time and more wall time, with single runs of up to 5 s. The
longer acknowledgement delay for sustained downloads (transport-cpu.md) was a share of the handshake's round trip, which a
cold JVM stretches beyond 16 ms. It now uses the lowest estimate so far. Twelve cold catch-ups each, five cores, seconds:

| Variant | Median | Range |
| --- | --- | --- |
| The handshake's round trip | 1.85 | 1.37–2.57 |
| No longer delay | 1.43 | 1.12–1.55 |
| The lowest estimate (kept) | 1.52 | 1.37–1.79 |

The separate archive for clients (node-cpu.md) caused another, in the benchmark only: it started `baltic post` with the
nodes' archive, and one save took 392 to 438 ms. With the archive that the launcher uses, it takes 201 to 282 ms.

## Result of the second round

115,200 messages on an idle 32-core machine, five alternating runs each, with every change between the two commits.
Seconds: the median and the range.

| Commit | New process | Its CPU time | Warm process | Its CPU time |
| --- | --- | --- | --- | --- |
| `729f503` | 1.45 (1.39–1.69) | 2.62 | 1.23 (1.20–1.38) | 1.88 |
| `66210af` | 1.32 (1.15–1.59) | 2.08 | 1.10 (1.00–1.29) | 1.52 |

# A node's CPU time and memory outside the transport

## Problem

On one-core machines with seven JVMs, an eight-hour return took up to 134 s, with 13 s on its crypto threads and 12 s on
its disk threads, and its RSS was 138 MiB against a target of 114 MiB. The aim was to halve the CPU time. **That was
missed**: the disk threads' time halved, but the whole process gained 13%, of which a part is the transport's. The RSS
target is met with little margin.

## Method

Three workloads for `fleet run`, each with five laptops, one phone, three channels and 12 posts/s: *night* (the phone
fetches 345,600 messages of 1,200 authors per channel at 100 Mbit/s), *hour* (it holds one hour and fetches 36,000) and
*live* (no return; the last 50 s count). A script read each thread's run time and switch count from `schedstat`, and
async-profiler gave the stacks. The 32-core host had a load of 30 to 45, under which everything takes about twice its
idle time.

At first each variant had a core of its own, and equal variants differed by 20%. Running all variants at once on the same
five cores brought that to 2%, and should have been the method from the start. Tables say which was used. Each row is one
run.

## Where the time was

The phone in *night*, 13.5 s in all:

| Thread | CPU, s | Largest parts |
| --- | --- | --- |
| Protocol | 7.5 | QUIC and the emulated link; the store's append is 14% |
| Disk | 2.3 | `fdatasync` 29%, reading back for the subscription 27%, the test client's payload check 13% |
| Crypto | 1.8 | Ed25519 52%, SHA-256 38%; 77% of the thread is inside BoringSSL |
| C1 compiler | 0.9 | |
| Collector | 0.6 | Full collections 25% |

I expected missing intrinsics to dominate. They do not: hashing and signatures are native, and C1 has the CRC-32C
intrinsic (under 1%). The sources' reads are 6% of their protocol threads once packets are paced. About half of all
samples are C1 code, spread thinly over Netty's path for each packet.

## Changes

The first three rows were measured together (a core each); the thread that each one affects separates them.

| Change | Before | After |
| --- | --- | --- |
| Catch-up ranges share a sync every 100 ms, except the last 256 messages; batches end at a record's end and hold up to 512 KiB. Disk threads in *night* | 2.27 s, 15,168 switches | 1.36 s, 7,192 |
| A lone message is verified on the protocol thread. Protocol and crypto threads in *live* (shared cores) | 1.46 s, 4,269 switches | 1.31 s, 3,125 |
| A channel's reader keeps its descriptor. Disk threads in *live* (shared cores) | 0.43 s | 0.37 s |
| A young generation of 12 MiB with larger survivor spaces, and 20% instead of 40% of free old space. RSS in *night* | 124 MiB | 114 MiB, for 0.04 s more collection |
| A class archive without the clients' libraries and the simulator, of 30 MB instead of 37. RSS in *night* | 114 MiB | 111 MiB |
| No periodic safepoints or monitor deflation. Switches of those threads in *live* | 268 | 5, about 0.02 s |
| The index is synced after every 2 MiB of records. CPU time to the first dial with eight hours of history, after losing the indexes | 1.8 to 2.0 s, and 441 MB read | 0.8 to 1.0 s, as with intact indexes |

The last row compares a store with deleted index files to an intact one; the power loss itself was not repeated. Three
changes had no gain above the noise, and stayed because they only remove work: a lower back-edge threshold, which
compiles the threads' outer loops (3% of the live samples were in them), the fleet child's lambdas in the archive, and
skipping the damage lookup in an undamaged log (13% of the samples of opening one).

A fixed delay of 100 ms before the sync postponed a return's first message by as much, so it is now a minimum interval.

On shared cores, 729f503 against 9a6cd5b (*night*) and 049f932 (*live*), with the transport's and the heartbeats' changes:

| | Before | After |
| --- | --- | --- |
| *Night*, the phone | 15.1 s, 126 MiB | 13.1 s, 110 MiB |
| *Night*, the five sources | 40.0 s | 31.8 s |
| *Live*, the phone | 2.20 s | 1.79 s |

In `overnight` with 100 devices, the eight-hour phone peaked at 113.4 and 112.8 MiB (9a6cd5b). Of that, 38 MiB is heap (14
of it the index), 27 the class archive, about 18 the JVM's and the libraries' code, 11 `malloc` arenas and 5 compiled code.
A fixed young generation costs an idle node about 5 MiB, which the smaller archive nearly returns.

## What did not help

| Option | Result |
| --- | --- |
| C2 (*night*, a core each) | 6.0 s of compilation, 138 MiB, and the return did not finish in the 42 s in which C1 did. |
| C2 for very hot methods only, without type profiles | The protocol thread fell from 7.7 to 6.8 s, and compilation rose from 1.1 to 3.0 s. 121 MiB. |
| More C1 inlining | The same protocol time, and 0.5 s more compilation. |
| Less inlining, 20 or 10 bytes (*hour*, shared cores, twice) | Compilation falls from 0.95 s to 0.80 or 0.72, and the protocol thread rises from 2.05 to 2.14 or 2.16. A tie for a return, and a loss for a laptop. |
| Compile thresholds of 8, 30, 200 or 1,000 calls; `-Xbatch` | All equal or worse. At 8 calls compilation doubles. |
| Transparent huge pages, biased locking, Netty's pooled allocator | Within the noise. |
| JDK 25 (*hour*, shared cores) | 4.52 s as with 17, and 114 MiB instead of 100. With `AOTClassLinking` 4.36 s and 112 MiB. |
| JDK 25 with compact headers, or a full AOT cache | CPU time to the first packet 413 and 433 ms, against 430; 17 to 21 MB more. |
| A young generation of 8 or 10 MiB | 0 to 1 MiB less, and 0.1 to 0.3 s more collection. |
| `MALLOC_ARENA_MAX=1` | 1 MiB less. |
| Zero-filling a segment ahead of its end, so that a sync writes no inode | The profile promised 39% of `fdatasync`. A loop of 1,300-byte appends took 281, 261 and 320 µs of CPU without, and 285, 248 and 264 with. Not built. |
| Encoding records in a heap buffer, to save a native call for each payload | 916 samples of `append` against 858. Reverted. |
| A bulk copy in the test client's payload check | 1.15 to 0.97 µs for each KB, but one more allocation. Reverted. |

Checking contacts with Netty's `NetUtil` initialized Netty on the main thread while the preloader did the same, which can
deadlock (process-start.md). I noticed it only because I timed the start again, and it is a regular expression now.

## What is left

For each message a receiver pays one SHA-256, one page-cache write, one read and a share of a signature; together with the
collector that is about 5 s of the 13 under this load. The other 8 are the packets and the compiler. Halving the total
needs fewer or cheaper packets, or code that is compiled before the process starts.

# Process start

## Problem

The headline figure counts from the moment a device comes online, process start included, and the target for the first
packet is 0.5 s. The baseline needed 0.94 to 1.17 s of wall time and 1.5 to 1.6 s of CPU. On one-core machines with 20
devices, process starts queued behind each other and took up to 16 s, so CPU time matters as much as wall time.

## Method

`scripts/measure_startup.py LAUNCHER...` starts `node run` with a socket of its own as the only contact, and takes the
time of the first packet and the process's CPU time at that moment. Variants alternate. Figures are medians, with
ranges. The machine had 32 virtual cores and a load average of 25 to 80 from other work, so only rows of one table are
comparable, and wall-time differences below about 30 ms are noise. `-Xlog:class+load` with thread ids gave the timeline.

## Class-data sharing (9 runs)

| Variant | Wall, ms | CPU, ms | RSS, MB |
| --- | --- | --- | --- |
| Baseline | 1,065 (944-1,590) | 1,621 | 77 |
| **Static archive from a class list** | 695 (600-834) | 1,103 | 84 |
| Dynamic archive (`ArchiveClassesAtExit`) | 817 (629-1,123) | 1,236 | 86 |
| Static archive with G1, which also archives heap objects | 687 (628-986) | 1,086 | 89 |

I expected the archive to do nearly everything, and it did a third. The dump's log showed why: picocli is compiled for
Java 5, and the JVM does not archive such classes. G1's archived module graph gained nothing measurable and cost 5 MB.

The archive cannot ship in the release: on Java 17 it is valid only for one JVM build, one jar path and one jar
modification time, and a mismatch silently costs the whole gain. So the launcher makes it at its first run, and checks
those three things with shell built-ins at each start. The training run posts, catches up and calls the API on five
loopback nodes, then loads every project class, so one archive serves `node run`, the clients and the testbed's child
processes. It costs 8 to 10 s of CPU once. Making it in the background would hide that delay, but the first benchmark
after a build would then silently measure something else.

## No picocli, and native libraries as files (7 runs)

| Variant | Wall, ms | CPU, ms |
| --- | --- | --- |
| Baseline | 1,167 (1,085-1,379) | 1,605 |
| Archive, plain parser, native files | 435 (371-669) | 556 |
| The same through the checkout's `./baltic`, with its staleness check | 477 (392-516) | 589 |

These two changes were measured together: 1,103 to 556 ms of CPU, across two tables. The plain parser accepts only
plainly valid command lines and leaves help and every error to picocli; a test compares the two. The baseline inflated
10 MB of QUIC and Conscrypt libraries into the temporary directory at each start.

## JVM options, each alone (15 runs)

| Option | Wall, ms | CPU, ms | RSS, MB | Kept |
| --- | --- | --- | --- | --- |
| None | 456 | 565 | 79 | |
| `CICompilerCount=1` | 339 | 435 | 78 | Yes |
| Higher compile thresholds (1,000 calls) | 360 | 432 | 78 | No: see live traffic |
| `ArchiveRelocationMode=0` | 443 | 570 | 74 | Yes: 5 MB that each process had copied |
| `-UsePerfData` | 449 | 572 | 79 | Yes: no file left behind by a kill |
| Netty without JFR events | 437 | 572 | 79 | Yes; within noise, but its classes were loaded from the jar |
| Netty without leak detection | 459 | 557 | 79 | Yes; within noise here, and meant for debugging |
| Fixed Netty machine id and process id | 465 | 581 | 79 | No |
| Netty's pooled allocator | 472 | 589 | 84 | No: 10 MB more on live traffic, for the same CPU |
| `-Xms32m -Xmn16m` | 409 | 546 | 79 | No |
| C2 enabled | 513 | 721 | 83 | No |
| Interpreter only | 465 | 534 | 75 | No |

The surprise was the compiler count: on 32 cores the JVM starts many C1 threads, which cost 130 ms and compile the same
methods. A machine with one or two cores gains less from it. The fixed order of variants may also have favored the last
ones; the next table's 417 ms confirms the level.

## Ordering (11 runs, load 29)

| Variant | Wall, ms | CPU, ms |
| --- | --- | --- |
| All of the above | 271 (252-307) | 417 |
| Netty loads on a second thread while the identity is read; logs open while the socket binds | 257 (235-275) | 366 |
| The HTTP API starts after the first dial | 258 (237-268) | 350 |
| Lower compile thresholds (50 calls) | 261 (248-300) | 399 |

The parallel loading gained less than the 80 ms that the timeline suggested, and nothing in an earlier run at load 56.
I do not know why its CPU time fell. The main thread waits for the loader before it touches Netty, because Netty's class
initializers are cyclic and two threads inside them can deadlock.

What remains is diffuse: 55 ms to reach `main`, and then about 2,000 archived classes with their initializers, with no
step above 12 ms. On loopback, the process has joined and stored a small backlog at 0.31 s.

## Live traffic

Twelve processes, 12 messages/s of 1 KB on three channels, an HTTP reader on each channel; a phone's CPU between 20 and
60 s after its start, in percent of a core. The variants ran at the same time, on the same traffic.

| Variant | CPU |
| --- | --- |
| Default thresholds | 4.34, 4.36 |
| A subscription skips the empty read after each live message | 4.11, 4.13 |
| And compile thresholds of 50 calls | 3.55 |
| C2 enabled, in an earlier run whose reference was 4.43 and 4.51 | 6.17 |
| C2 only | 8.59 |

At 12 messages/s, a method needs 17 s to reach the default 200 calls, and a phone is online for ten minutes. Lower
thresholds cost 50 ms of CPU at start, with no change in wall time, and return 220 ms in those 40 s, so they are on.

## Client commands

`baltic status` took 359 ms (SD 16) while picocli built the model of all 20 subcommands, and takes 268 ms (SD 12) with
only the named one (hyperfine, 10 runs).

## Result

At 8344b09, against a build from just before the `baseline` tag, at a load of 46 to 89:

| Measure | Before | After |
| --- | --- | --- |
| First packet, ms (11 runs) | 826 (712-879) | 267 (250-307) |
| CPU until then, ms | 1,442 | 429 |
| First packet on one core (`taskset`, 5 runs), ms | 1,194 (1,140-1,195) | 430 (396-442) |
| CPU until then, ms | 1,184 | 347 |

On live traffic as above, three phones used 2.65, 2.72 and 2.72% of a core between 60 and 100 s after their start, with
five links each and a peak RSS of 85 MiB. That includes the protocol's and the transport's own savings since the table
above, and a later window.

## Second round: lambdas, certificates and overlap

On the one-core machines a start competes with six other JVMs, so its CPU time counts several times over. Alternating
runs could not resolve 10% under a load of 50. Starting all variants at the same moment on one core, and taking the median
ratio of six rounds, resolves about 3%.

| Change, each alone | CPU time to the first packet (408 ms without) | Kept |
| --- | --- | --- |
| Lambdas rewritten into ordinary classes at packaging | -11% | Yes |
| The jar on the boot class path | -11%, and 5 MB less | No, see below |
| `-UseDynamicNumberOfCompilerThreads`: the JVM read the cgroup's memory limit after each compilation | -3%, and 5% of the compiler thread's samples | Yes |
| `SSL_CERT_FILE=/dev/null`: quiche parsed the system's root certificates for each of the two codecs | -2%, and 3 MB less | Yes |
| A named SLF4J provider; a fixed Netty machine id; transparent huge pages | +1%; +2%; +3% | No |
| The three kept changes together | -19% | |
| And: no JCA or post-quantum classes of BouncyCastle in the jar's directory, the generics parser in the archive, annotation proxies on their own thread | -22% | Yes |

**Lambdas.** I had assumed that archiving them had removed their cost. The archive holds the generated class, but each of
about 400 call sites still resolves its method types and handles and runs the bootstrap method: 6% of a process's first
10 s. Under C1 a capturing lambda is also allocated through a native call. The rewrite alone took a 37 MB return from 3.52
to 3.33 s of CPU time, and a serving laptop from 6.18 to 5.89 s (two fleets side by side, one run). I found no maintained
tool for it in the package lists, so `LambdaDesugarer` does it with ASM. It leaves call sites that unbox or widen to the JVM.
Only the release jar is rewritten, not the library's artifacts.

**The boot class path** saves the class loader's Java calls and the verification. But picocli then failed with
`AbstractMethodError`, JDK 17.0.15 crashed once, and a return took 4.3 s of CPU time instead of 3.7 s. I did not look further.

**Overlap.** The timeline of a fleet's child was serial: 66 ms for the identity before Netty began to load, 110 ms for
Netty, 68 ms for the TLS contexts, and 50 ms for a first collection and the proxy classes of Netty's first annotation. The
child now creates the builder first, as `node run` does, and a second thread reads that annotation. I also tried loading
Conscrypt on that thread, and took it out unmeasured: JDK 17 loads native libraries under one lock, so a `JNI_OnLoad` that
needs a class which another thread is initializing could deadlock, and Conscrypt is not needed before the first reply.

**What did not help a return** (CPU time of a phone and of a laptop, fleets side by side): `C1MaxInlineSize=20` with two
levels, 3.31 and 5.93 s against 3.33 and 5.89; `C1MaxInlineSize=12`, 3.27 and 5.81 against 3.20 and 5.54; no inlining, 4.28
and 6.83. The compiler is still 23% of a return. The first young collection, 12 to 14 ms, still falls into the start.

### Result, and the gap to the simulator

`steady` with 900 devices for 110 s, one process per node, on an otherwise idle 32-core machine. 041a877 and 87f472c ran
alternately on seeds 81, 82 and 83, with 18, 25 and 27 returns and no violation. The later commit also has other changes
of the protocol. The simulator ran the same workloads on it, with `--process-start-s 0.24`.

| Seconds from the `online` event | 041a877 | 87f472c | Simulated |
| --- | --- | --- | --- |
| Started, p50 | 0.42, 0.31, 0.30 | 0.24, 0.24, 0.23 | 0.24 |
| First link, p50 | 0.84, 0.73, 0.71 | 0.64, 0.64, 0.64 | 0.58 |
| First message, p50 | 1.12, 1.00, 0.98 | 0.90, 0.88, 0.88 | 0.81 |
| Transfer over its bound, p50 | 0.47, 0.49, 0.49 | 0.45, 0.51, 0.48 | 0.51, 0.50, 0.50 |
| Excess, p50 | 1.58, 1.48, 1.47 | 1.34, 1.37, 1.33 | 1.28, 1.30, 1.29 |
| Excess, slowest | 2.06, 1.89, 1.62 | 1.57, 1.77, 1.65 | 1.38, 1.37, 1.42 |
| The whole machine's CPU time, s | 1,963, 1,940, 1,885 | 1,774, 1,814, 1,814 | |

We had believed that cold code costs a second after the start. On an idle machine it costs 0.06 s, all before the first
link, and the 0.5 s over the transfer bound is the same in the simulator: headers and slow start. The rest of the earlier
gap probably came from busy machines. What is left of the median is round trips.

### Not built

An estimated fifth of an idle node's CPU time goes to packets that carry only an acknowledgement, and a twentieth to Netty's
probe timer, which it lets fire although the packet has been acknowledged. Both need changes inside Netty's QUIC codec, or a
`max_ack_delay` that would slow the recovery of a lost offer (transport-cpu.md).

## Third round: more overlap, which gained nothing

With three logs of 39,000 messages, the chain to the first packet is SLF4J, Netty's native library, Conscrypt, the first
certificate's provider, the bind and the protocol's classes. Four cores, 15 alternating runs, on a host at a load of 75:

| Variant | First packet, ms | CPU, ms |
| --- | --- | --- |
| Unchanged | 293 (258-340) | 476 |
| Conscrypt before Netty, SLF4J and the provider on a third thread, and the logs opened in parallel | 294 (264-414) | 503 |
| That, and a young generation of 24 MiB | 271 (225-479) | 477 |
| That, and the default compile thresholds | 286 (263-322) | 472 |
| That, and a named SLF4J provider | 294 (268-313) | 495 |
| That, and Netty's unpooled allocator | 283 (245-330) | 489 |
| That, and transparent huge pages | 316 (232-399) | 514 |

The profile had promised 40 ms for the reordering. I guess that the threads wait for the class loader's locks and for the one
compiler thread, but did not check. It was taken out. Only the young generation matters: two collections of about 15 ms each fall
into the start.

### Are the rewriter and the second parser worth keeping?

Each may stay if it is worth 3% of the headline, which is about 40 ms. The same setup, 15 alternating runs:

| Variant | First packet, ms | CPU, ms |
| --- | --- | --- |
| As shipped | 266 (237-296) | 449 |
| Without the rewriting of lambdas and records | 309 (256-348) | 552 |
| With picocli for `node run` | 385 (309-436) | 654 |

Both stay. The rewriter only just passes on wall time, but its 100 ms of CPU count several times on a shared core. The fleet's
child processes use no parser, so the second parser shows in no fleet figure, only for users of `node run`. Moving the testbed into
its own jar changed nothing: 238 against 239 ms.

## Fourth round: a timeline by thread, and the compiler

The class-load log, grouped by thread, showed one serial chain: SLF4J 50 ms, Netty's epoll 25, its allocator 30, the event loop 14, the
TLS context 17, the bind 33, and then three logs one after the other, 114. The store could not open before the allocator was ready, although
it needs none. The caller now waits for epoll only. The allocator and the socket classes load on the event loop, and the JDK's logging,
EC parameters and annotation proxies on a second thread. Virtual machines with eight cores, whose speed varies by a factor of two;
alternating runs, medians:

| Change, each alone | First packet, ms | CPU until then, ms | Kept |
| --- | --- | --- | --- |
| The new order, `node run` (31 runs) | 310 to 274 | 434 to 471 | Yes |
| The same on one core (twice 41 runs) | 531 to 519; 528 to 534 | 369 to 385; 376 to 390 | |
| The same in a fleet, with three logs (six returns) | 369 to 320 | | |
| No generated accessors for reflection | 290 to 274 | 485 to 471 | Yes |
| A named SLF4J provider | 280 to 274 | 474 to 471 | No: it still opens the jar, for its properties |
| Two compiler threads | 274 to 301 | 471 to 557 | No |

**The compiler** has 1.1 of a return's 4.4 s of CPU time: 4,950 methods, of which half have at most 15 bytes. I expected a better
threshold or less inlining to cut that. Neither does. CPU time of a return's first 9 s, six returns for each cell, with the default beside it:

| Variant | ms | Default, ms |
| --- | --- | --- |
| Compile after 32; 64 calls (the default is in effect 128) | 4,496; 4,612 | 4,402; 4,501 |
| After 256; 512; 1,024; 2,048 calls | 4,724; 4,978; 5,191; 5,533 | 4,480; 4,452 |
| Inline up to 15 bytes; up to 6; two levels | 5,165; 5,213; 5,001 | 5,225; 4,796; 4,796 |
| The whole jar optimized by R8, which inlines and merges classes | 5,090; 4,802 | 4,923; 4,718 |
| No inlining in protobuf's runtime (three pairs) | -1%, and 3 MiB less | Kept |

R8 also needs ten minutes of CPU time for each build. Java 17 has no cache for compiled code, so the compiler's share falls only with the
amount of code that a return runs.

**Huge pages** had gained nothing in three earlier tries, all of which timed a start or a return. They help the cold wake-ups of live traffic:
2.5 against 2.8 ms for a message on a phone (one pair). In `steady` with 900 processes, three alternating pairs, the nodes used 1,766, 1,761
and 1,800 s of CPU time against 2,002 (a contended host), 1,838 and 1,877. The excess was 1.27 / 1.53, 1.22 / 1.43 and 1.22 / 1.68 s against
1.44 / 2.38, 1.25 / 1.49 and 1.25 / 1.68. They cost 3 MiB.

**A young generation of 18 MiB** in place of 12, with more free space in the old one, takes an eight-hour return's collections from 1.9 to
1.0 s of 18.9, and its peak RSS from 117 to 129 MiB (one pair).

## One JVM under two names

When the integration tests first ran in parallel, several stalled together for about 100 s. I blamed the machine's load, and gave a test
more time, which did not help. The launcher compared the JVM's path as text, so `/usr/bin/java` and `$JAVA_HOME/bin/java` replaced
each other's archives at every call. A service and its operator's shell would have done the same. It now compares the files.

# The fixed CPU time of a return

## Problem

A return of 0.25 MB took 2.3 s of CPU time, most of it in the JVM: its start, class loading, linking, interpretation and the C1 compiler.
The target was half of 0.2.0's CPU time, and an RSS of 100 MiB. **Both are missed.** The changes below gain 7% of a short return, 5% of a
one-hour return and 5 MiB. Earlier attempts are in [process-start.md](process-start.md).

## Method

Real processes of `fleet run`, on four cores of a host with a load of 30 to 45. Four laptops post 12 messages a second. Up to six phones, each with
another build or other options, return at the same moment, in rotating order. A figure is the median ratio of 4 to 10 rounds for a short return, and of
3 for a long one. That resolves about 1.5% and 3%. Figures of different runs differ by 10%.

- **Short:** 43,000 stored messages of 1,200 authors, an absence of 10 s or more, and the first 4 s.
- **Long:** 36,000 missed messages, and the first 12 s.

## What a return runs

Loaded classes, and methods compiled in the first 8 s, at ded54f90 and in 0.1.0; from `-Xlog:class+load` and `-XX:+LogCompilation`, one return each. Code is in KB.

| | Classes | 0.1.0 | Short: methods; code | 0.1.0 | Long: methods; code | 0.1.0 |
| --- | --- | --- | --- | --- | --- | --- |
| **All** | 4,654 | 2,934 | 5,069; 5,814 | 2,417; 2,963 | 6,436; 7,541 | 3,036; 3,855 |
| `java.util`, `java.lang`, `java.nio` | 377 | 344 | 868; 888 | 557; 600 | 1,006; 1,079 | 627; 679 |
| `java.util.concurrent` | 136 | 124 | 165; 241 | 86; 132 | 213; 295 | 145; 243 |
| `java.util.stream` | 128 | 66 | 71; 62 | 0 | 199; 196 | 0 |
| `java.lang.invoke` | 113 | 114 | 199; 206 | 152; 151 | 214; 215 | 149; 148 |
| Netty's channels, buffers and utilities | 454 | 482 | 470; 493 | 510; 629 | 532; 564 | 609; 738 |
| Protobuf's runtime and `wire` | 242 | 5 | 480; 591 | 28; 32 | 547; 676 | 29; 33 |
| `reconciliation`, `transfer`; in 0.1.0 `sync` | 246 | 59 | 278; 329 | 55; 72 | 665; 879 | 200; 284 |
| `membership` | 227 | 125 | 128; 131 | 31; 34 | 209; 235 | 28; 33 |
| The store | 278 | 61 | 541; 653 | 113; 133 | 583; 710 | 175; 225 |
| `replication`, `retention`, `attachment` | 354 | 29 | 58; 87 | 1; 1 | 104; 141 | 16; 31 |

The store's row has its nine largest packages. 1,141 of the classes are lambdas. CPU time of a short return's first 5 s with those logs, in ms:

| | Compiler | Protocol thread | Disk threads | Main thread | Collector | Crypto | All |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ded54f90 | 1,450 | 880 | 275 | 260 | 130 | 50 | 3,230 |
| 0.1.0 | 790 | 520 | 160 | 175 | 40 | 70 | 1,890 |

Without the logs it takes 2,360 ms in 4 s, of which the compiler has 975. The Java threads' parts under async-profiler, which adds about a quarter:

| Part | ms |
| --- | --- |
| Loading classes, linking methods and resolving call sites, within all rows below | 470 |
| Received frames and handshakes | 190 |
| Opening three logs | 180 |
| Initializing Netty, Conscrypt and the JDK's providers, logging and annotations | 195 |
| Sending | 105 |
| Verifying and appending | 125 |
| Constructing the protocol and its channels | 90 |
| The builder, the identity, the store and the event loop | 150 |
| Ticks and the overlay's repair | 45 |

## Changes

| Change, each alone | Short | Long | RSS, MiB |
| --- | --- | --- | --- |
| Getters become field reads, lambdas lose their bridge and factory methods, and classes their tables of local variables | -5% | -3% | -3.5 |
| `StackShadowPages=10` | -2.4% | | |
| That and `-LogEvents`, with the first row | -7% | -5% | -5 |
| `AOTClassLinking`, on Java 25 | -3% | | 0 |

**Shadow pages.** An interpreted call of a getter took 60 ns, because Java 17 writes to each of the stack's 20 shadow pages on every entry. With 10 it takes
27 ns. A JVM refuses to start with a value below its platform's minimum, so the launcher probes the option once. The cost: native code has 40 KiB, not 80, of
guaranteed stack. That matters only to a thread whose stack is within that distance of overflowing, which could then crash and not throw.

**Java 25** with `AOTClassLinking` equals Java 17, and has 7 MiB more. I could not reproduce the 19% of an earlier measurement.

**`node run`** needs 449 ms of CPU time to its first packet on one core, against 502 (medians of `measure_startup.py`; the ranges overlap).

**Client commands** now compile later than a node. `baltic status` on one core, medians of 7 to 9 alternating runs:

| | ms |
| --- | --- |
| Picocli with stack map frames, and the rewritten jar | 403 to 389; in another run 495 to 451 |
| Thresholds 8 or 30 times as high; 16 is used | 451 to 353 or 331 |
| All, with picocli's search for Groovy and for `java.sql` and `java.time` turned off | 403 to 264 |
| All, for a `tail` of a whole channel with 14,000 messages | 1,018 to 923 |

**`ReturnCostTest`** counts the classes, methods, calls, links, frames and bytes of a short return, in virtual time. A class loader instruments each method of the
protocol, the store and the node. It does not see the transport, the libraries or the JDK.

## Result

dcb014d9, which also has other changes of the store, the transport and the ticks. Means of six short and three long returns, side by side:

| CPU time, ms; RSS, MiB | dcb014d9 | ded54f90 | 0.2.0 |
| --- | --- | --- | --- |
| Short | 1,966; 108 | 2,214; 115 | 2,165; 113 |
| Long | 5,351; 127 | 5,725; 133 | 5,792; 131 |

## What failed

| Option | Short | Long | Remark |
| --- | --- | --- | --- |
| Compile after 64 calls, not 32 | -4% | 0 to +4% | Most returns are long. |
| After 128; 512, with the default shadow pages | -8%; -12% | +5%; +16% | An interpreted call costs about 0.5 µs in cold code. |
| After 64, and earlier for methods with loops | -1% | +4% | |
| Thresholds 4 or 16 times as high for the whole JDK | +1% | +2% | |
| 32 times for twelve packages that only the start uses | +6% | | The JVM matches each wildcard at every check of a counter. |
| 16 times for 15 or 45 such classes, by exact name | 0 | | The interpreter takes what the compiler saves. |
| Inlining 12,700 calls of branch-free methods with up to 12 instructions, at packaging | 0 | +1% | Not committed. |
| `C1MaxInlineSize=10`; `C1MaxInlineLevel=1` | 0; +1% | +3%; not run | |
| The jar on the boot class path | -1%; -4% before the changes | +2% | Conscrypt's loader needs a patch for it. |
| An archive of the loaded classes, and a dynamic one of the others on top | -1% | | The same RSS: the kernel maps nearly all of a file once a hundred of its classes are read. |
| Only the first of those | +2% | | 6 MiB less. Paths that the training run omits load from the jar. |
| A young generation of 12 MiB; of 14, at 9160aac8 | | +3%; +5% | 3; 2 MiB less |
| Promotion at the first collection; at the second, with a larger eden | +1% | +1% | |
| One `malloc` arena that is never trimmed; smaller queues or no pool for Netty's buffers | +2%; 0 | | |

With four to six phones on one core, `TieredCompileTaskTimeout=10000` and `Tier3LoadFeedback=1` changed a return by under 3%. `-Xbatch` added 12%.
A long timeout together with no feedback added 36%, presumably because the compiler scans its whole queue for each task.

## Wrong guesses

- I expected tiny methods to dominate the compiler, since a third have at most 10 bytes. Removing the getters and bridges saved only 30 of its 860 ms.
- I expected unused features to be a large part. Starting the attachments takes 7 ms, and no constructor of another optional feature has 4.
- I expected a starved compiler's dropped tasks to leave hot code interpreted. The JVM's defaults were the best of six variants.

## What stands in the way

| Target | Measurement |
| --- | --- |
| Half the CPU time | The compiler has 40% of a short return and 24% of a long one. Every threshold trades it for the interpreter at about equal cost, and Java 17 cannot store compiled code. Only less distinct code helps, and no part of a short return's Java code has more than 13% of it. |
| The libraries' start | About 100 ms under the profiler, without their compilation: the provider `SunEC` for X.509 parsing 30, annotation proxies for Netty 23, `java.util.logging` for Conscrypt 20, and the jar's directory 25. Each needs a patched library. |
| RSS of 100 MiB | 107 after a short return and 126 to 128 after a long one. The heap has 44, of which 19 are live; the archive 42, of which 28 are clean pages that all processes share; the JVM's code 13; compiled code 10. |

# Ticks that scan only when there is work

The targets were a quarter of an idle second's CPU time, a cheaper live message, no tick work that grows with a backlog, and the posting rate of 0.2.0.
**All four were missed.** An idle second of a phone costs about a fifth less. A live message did not change measurably.

All runs are real processes on four cores of a shared host at a load of 30 to 80, unless marked. Profiles are async-profiler's. Each figure is one run; builds that are compared ran at the same time.

## The problem

Six laptops and six phones of `measure_cpu.py`, idle from 10 to 40 s after the last post. A phone's idle second took 6.3 ms:

| Part | ms |
| --- | --- |
| The compiler: methods that run once a second reach their threshold during the first minutes | 1.8 |
| The testbed's status call, on four threads, and its output | about 1.5 |
| The tick: about 40% in the data plane, the rest in the membership | 1.0 |
| Packets, the event loop and the store's timer | The rest |

The tick ran some hundred small methods that found nothing to do, each with cold caches. With 50 channels it took 4.2 ms. On 100 one-core machines it was 4.2% of all CPU time, and status calls 2%.

## The decision

A deadline for each of about 20 scans would need an event for each of its inputs, and a missed one would be a hang. `MaintenancePacer` instead selects ticks:
each while a predicate shows pending work, three after an event, and otherwise every sixth. So a missed event costs at most 5 s. Six is below the 10 s for which a scan retains a link.

These stay in each tick, since promises or latencies depend on them: failure detection, heartbeats, elections, searches, punches' timeouts, the check of `caughtUp`,
the repetition of comparisons, and the recording of holding times. Live messages, announcements and unchanged statuses are no events.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Pacing; the store's checks in the tick; a status without a disk thread. Not measured apart. | A phone's idle second, ms; its protocol thread; that thread's wake-ups | 4.43; 2.27; 6.5 | 3.57; 1.79; 5.4 |
| The same | A laptop's idle second, ms | 6.01 | 5.42 |
| The same | A live message on a phone; on a laptop, ms | 2.31; 4.34 | 2.29; 4.37 |
| The same, with 50 channels of which three have posts | An idle second on a phone; on a laptop, ms | 10.4; 13.3 | 7.3; 10.1 |
| The same | A live message on a phone; on a laptop, ms | 3.00; 5.32 | 2.86; 5.06 |
| A large backlog scans its dependency candidates in up to every eighth tick, and before any claim | ms in 50 s of a return of 37 MB on 8 Mbit/s: the scans; the deltas | 73; 29 | 31; 41 |
| Final backlog evidence moves into immutable chunks of 128 positions | Its writes in that return, ms | 60 | 22 |
| A statement set knows its kinds. Each status had listed all statements for each peer. | Not measured: the small fleet has six authors with statements, a large channel has one for each author | | |
| No streams in the membership's tick; no second check of the claim after an unchanged status | Not measured. The check was 0.4% of the 100 machines. | | |
| One SHA-256 digest for each thread's identifiers | Provider lookups in an author's protocol thread | 1.7% | Removed; the rate was not measured |

## What failed

- **The first pacing changed the overlay's random choices,** since it delayed walks, contact queries and the release of links. Four single-seed tests failed. Over 16 simulated seeds of
  `FailureExperiment`, 3 had an unreachable survivor against 4 before, so that was chance. Over 30 seeds of `sendsFewOffersToMembersThatHaveDied` the mean was 107 against 98, with a limit of 100.
  The membership now skips only scans whose inputs and deadlines are unchanged; 17 of those 30 seeds give the earlier count, and the mean is 96. **That test fails on about half of its other seeds, before and after.**
- **Paced holding times** missed a suspension that began within 5 s of an append (`HistoryFetchTest`). They are recorded in each tick with an append.
- **A paced replica** stayed up to 5 s beyond its timeout (`ReplicaTest`). Its timeout is now pending work.

## Wrong guesses

- I expected `BacklogEvidence.writeState` to dominate a slow return's tick. It was an eighth of it; the dependencies' scan and writes were a quarter.
- I expected redundant frames. In a simulated `steady` with 400 devices a phone receives 10 to 13 packets a second, and announcements and statuses already share the heartbeats' packets.
- I expected new work for each post since 0.2.0. The profile shows none that is large. A save now waits for a third sync round in series, that of its record, which is the fix itself.

## What stands in the way

- **Idle:** of a phone's 3.6 ms, 1.2 are the compiler and about 1 the status call with the testbed's threads. The target is 1.6.
- **Live:** on a phone the tick is 5%, the compiler 14%, syncs 9% and the signature 4%. The event loop and packets are most of the rest.
- **A return's tick still grows with its feeds:** `OfferEvidence.recordOffers` (every fifth tick) and `PreviewFetcher.requestEvidence` (up to every eighth) take 79 and 61 of its 415 ms.
  Both ask the log for each feed. A queue of the feeds whose offers have changed would replace them.
- **Posts:** `Publisher.storeFrontier` writes two files between the third acknowledgement and the record's sync, 5% of the author's protocol thread, as in 0.2.0. It could run while the acknowledgements are awaited.
- **500 channels:** twelve such nodes did not converge on four shared cores before these changes, and were not run after them.

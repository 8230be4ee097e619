# What the runs on real processes found

## Problem

The shared development machine ran at a load of 40 to 100 on 32 cores, so its timings were noise: process start took
1.5 s there. The targets had to be measured on machines with headroom, and each slow return traced to a cause.

## How much headroom

`steady`, 900 devices. The same code gives a different headline with different spare CPU, because process start is CPU.

| Machines (8 cores each) | Commit | Busy | Process start p50 | Excess p50 / p99 |
| --- | --- | --- | --- | --- |
| 4 | 6022430 | 66% | 0.81 s | 2.83 / 19.3 s |
| 6 | 16ba728 | 41% | 0.47 s | 1.75 / 3.26 s |
| 8 | 16ba728 | 26% to 32% | 0.41 to 0.46 s | 1.61 to 1.72 / 2.38 to 2.42 s |

The slowest returns are often those of the first ten seconds: the warm-up has no posts, so at `t` = 0 all JVMs compile
the message path at once. I left them in the figures. The published table uses six machines, not the better eight.

The first comparison with the baseline (16ba728, seeds 40 to 42) gave p99 4.95, 5.07 and 5.68 s against 2.38, 2.42 and
2.40 s. The second, on the final commit and other machines, is in docs/performance.md and is worse for both versions.
Of the median's gain of 1.2 s in the first, 0.74 s is process start and 0.21 s the transfer.

## Findings

- **A trickling source held up the end of a return.** In `hubs`, the three slow returns that I traced each had a link to
  a hub at 0.5 Mbit/s. All but one channel finished, and then the downlink idled for 2.0 to 2.3 s, waiting for a request
  that was never silent and so never overdue. Slowest return in the two fault phases: 4.1 s, and 2.4 s in the final run
  (another seed).
- **Rebound devices could not link for 290 s.** `faults` reported 2 `half_done`; 123 of one device's 220 offers timed
  out. 114 rebinds on one machine, 50 of them in a namespace with a private and a public address, did not reproduce it,
  so my guess about private addresses is unconfirmed. After two changes to NAT discovery, the same seed had no
  `half_done`, and the worst device had 49 timeouts. Why most timeouts counted no punch failure is unexplained.
- **`faults` is not clean.** The stricter checker counts 10 `incomplete_after_60_s` that the earlier one exempted.
- **Symmetric phones that return together** share the public uplinks and miss the target.

## A port collision between runs

`FleetIT` failed once: a packed child exited, and the phone that should have started in it never linked. Its log was
lost. 24 repeats on overloaded cores did not fail. The test had run while a 2,067-node fleet on the same machine was
starting nodes over most of the port range, and the runner only probed that its ports were free at its own start. So the
likely cause is a failed bind. `PortReservation` now keeps concurrent runs apart, and the test prints the children's logs.

## From 4076307 to 4f486ae

The same five files, on the same kind of machines, one run each.

| Measure | 4076307 | 4f486ae |
| --- | --- | --- |
| `steady`: excess p50 / p99 | 1.77 / 3.36 s | 1.53 / 2.28 s |
| Machines busy | 41% to 52% | 31% to 34% |
| Slowest eight-hour return; its peak RSS | 36.9 s; 138 MiB | 32.2 s; 112 MiB |
| `churn30`: excess p99; live p99 in the churn phase | 5.3 s; 958 ms | 4.5 s; 1,139 ms |
| `faults`: `incomplete_after_60_s` | 10 | 0, with 17 `partly_reachable_holder` |

The last row is not a like-for-like gain. The checker now postpones the deadline of a member that had no route for part of its
60 s (second-readings.md), and the ten earlier violations were such cases. The slowest return of `faults` still takes over 70 s.
The host's speed is not controlled between the two columns; only the comparison with the baseline shares machines. There, the
median save is 1 to 9 ms slower than the baseline's, which I did not trace.

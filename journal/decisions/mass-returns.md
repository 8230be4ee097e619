# Returns that compete for uplinks

All figures are simulated, one run for each seed. `mass-return` is cut to 150 s. Its p99 is the second slowest of 150 returns and varies by
5 s between equivalent builds, so the later comparisons use the mean of the slowest seven on seeds 71 to 74.

## Problem

`mass-return` missed promise 2 on every seed (p99 64 to 69 s), and three remedies had failed. The suspects were the punch budget and the
loss of serving slots. **Both guesses were wrong.** I sampled each device every 2 s: its rates, window, pipelines, and the true queue of its modem.
The late phones, cone ones too, ran at 2 to 5 of 80 Mbit/s, with idle pipelines and a window of 55 KB.

1. **The window took its sources' queues for its own.** Every saturated uplink holds 35 to 100 ms. With all sources saturated, the least
   delay stays above the target, and the queue time falls to its floor. A request then takes longer than the window assumes, so the rate
   and the window shrink each other to the minimum.
2. **The uplink's estimator was blind.** It read 0 behind a full modem, because it took the minimum over its connections, and a connection that
   opens behind a queue never sees it. Without a rate limit the fair queueing does nothing. That is why a symmetric weight of 10 had had no effect.
3. **A relay counted dropped packets as capacity**: 15 Mbit/s on a link of 7, with 25 offered.
4. **A phone behind a symmetric NAT opened 20 relayed links** beyond those that it could punch, and kept them.

## Steps, on seed 71

| Change, each added to the one before unless marked | p50 / p99 / max, s | Live p99, ms | Violations |
| --- | --- | --- | --- |
| None | 32.8 / 68.7 / 76.2 | 664 | 5 |
| Responses report the uplink's queue | 31.7 / 72.9 / 75.4 | 791 | 8 |
| With 100 ms added while the uplink is full | 31.2 / 49.5 / 49.7 | 848 | 0 |
| Weights by the client's rate | 31.5 / 48.5 / 48.7 | 922 | 0 |
| The estimator takes a quantile; 20 ms added in place of 100; at most 8 relayed links | 32.4 / 45.6 / 53.9 | 449 | 0 |
| It prefers the paths that have seen an empty uplink | 31.6 / 40.1 / 40.4 | 432 | 0 |
| The last row without weights | 30.9 / 46.9 / 53.4 | 557 | 0 |
| The last row with 0 or 50 ms added | p99 45.4; 47.7 | 453; 481 | 0 |

The second row gained nothing because of cause 2. Printing each connection's reading beside the true queue showed a cluster at the truth and
a tail of low readings. The median was exact, but clients' own downlink queues can be half of the readings, so the estimator takes the lower tercile.

**Failed: correcting a new path by the current estimate.** With the minimum, errors accumulated downwards (p99 62 s). With the median it was
the best variant (42 s, live 350 ms), but upward errors were never refuted, and a relay throttled itself from 7 to 3 Mbit/s with an empty modem.

## Weights

| What a request reports | Slowest seven, s | Slowest, s |
| --- | --- | --- |
| Nothing: equal shares | 47.1 | 54.0 |
| The number of direct sources; squared | 46.0; 44.7 | 53.6; 50.5 |
| **The mean rate since the backlog began, cubed** | 45.0 | 48.2 |
| That, with 16 relayed links in place of 8 | 42.7 | 45.7 |
| Rate times sources | 44.1 | 50.0 |
| That, with up to 22 sources in place of 16 | 41.7 | 45.7 |
| Rate squared times sources; with 12 relayed links | 41.9; 43.4 | 44.8; 49.5 |

The differences among the weights are within the noise, so I kept the one that needs a single number, and which is the promise's own notion of a
share. A new return has a rate of 0 and so the highest weight, which took `recent_ready_s` p99 from 2.0 to 1.6 s. When previews still had the lowest weight
it was 3.5 s. **Weights cost something:** with 24 phones on 20 laptops the slowest took 40.7 s against 36.6 s, since the phones that finish early no longer leave.

A request at a source that now favors others could hold a small window. An idle pipeline may therefore send whenever the queue time has grown,
whatever the mean delay: the slowest of those 24 phones took 40.7 s in place of 43.8.

Asking laptops before phones for punches was worse (86 violations against 28 in a shift change), as was using relays only without any
direct source (53). Relays at a low rate are gone: TCP paths now have several connections, and in an overload every rate is low.

## Weak phones

The `lost` in `field` (seed 61) was a phone on 1.83 Mbit/s **with** UDP, not one without, as we had assumed. I built a workload of 16 phones on 1.5 to
5 Mbit/s with 2% loss, whose backlogs are at the limit of promise 2, and counted every frame. The measure is the payload's share of the downlink over
the whole return, on three seeds; the promise needs 0.71 to 0.77.

| Change, each added to the one before | Mean | Worst |
| --- | --- | --- |
| None | 0.682 | 0.54 |
| A second preview waits for twice the downlink's queue; each had been fetched two or three times | 0.698 | 0.59 |
| A link must deliver 12 KB in a round trip, not 6; the phones had up to 15 links | 0.737 | 0.65 |
| 18 KB; 30 KB | 0.742; 0.745 | 0.64; 0.63 |
| A later build with 12 KB, which also floods statements of saved lengths | 0.732 | 0.65 |
| On it, a target delay of 0.6 or 0.9 round trips in place of 0.33 (180 ms was kept) | 0.746; 0.753 | 0.67; 0.67 |

A higher floor of the queue time gained as much on average, and made the worst phone worse. Violations at this limit fell from 25 to 15 of 192 sessions,
and are not gone: the start takes 4% of the minute, loss 2%, headers 9% and ranges of short feeds 5%.

The retry of sources no longer depends on a low rate but on an underused downlink. With half of the phones behind symmetric NATs, that took the
excess p99 of `steady` from 8.2 to 5.4 s. It had been 3.3 s before the cone NATs' budget for punches was halved.

## A shift change

`field` with 2,000 devices, in which 600 phones return within a minute after eight hours (470 MB each) and half of the online devices leave, contacts included.
Before this work it had 413 `lost`, 283 late, 126 isolated, 48 half done and 37 false `caughtUp`. The public members, some with 3 to 9 Mbit/s, carried the
upkeep of about 25 relayed links for each symmetric phone, and dropped 70% of it. On a copy with 500 devices, the limit on relayed links removed all but the first two kinds.

**The workload cannot be passed.** A fluid model with max-min shares, 7.5% of headers and no limit on who serves whom finishes 8 of the 201 phones whose downlink suffices after
60 s. Without the uplinks behind symmetric NATs it is 132. The checker excuses few of them, since it compares each channel's demand by itself with the holders' whole uplinks. I did not change it.

With a quarter of the backlog the fluid model finishes everybody, and we do not. Cone phones take 1.14 times their floor (median), and symmetric ones 3.3 times:
they get one to three punched links while half of the laptops' uplinks idle. The bottleneck is the budget for NAT mappings. Halving the cone NATs' budget took `lost` from
151 to 280, in builds that differ in other ways too. Phones without UDP have only the public uplinks, which they share with all symmetric phones.

## Tests

The test of a scarce channel had an author that recruited the other contacts as replicas, so the channel was not scarce. Its replacement first passed without any balancing,
because the scarce channel came first in the iteration; half of its seeds now use the other order. One seed then failed through the transport, which took a random loss for
congestion. I made the link lossless, the second reading refused that, and the loss is back since the transport's fix.

## Open: the transport's shared window

On the final build, new seeds 81 to 85 have a p99 of 54.0, 48.8, 42.7, 49.0 and 48.5 s, and seed 81 has one late phone (66 s). In a run of the same seed with slightly different timing, that phone
overflowed its own downlink in its first seconds, and later got 0.4 to 0.7 Mbit/s from each public member. I suspect that `FairShareLimit` never ends there, because the source's own
uplink supplies the standing queue. With that limit switched off, seeds 81, 82, 84 and 85 have 41.1, 46.7, 42.7 and 41.4 s and no violation. The three of 40 new seeds on which the
scarce channel is late pass too. The limit protects other programs' downloads, so it stays; it should disregard the queue that the sender's own estimator reports. That is not built.

The sampling harness slightly changes a run's timing, so its figures differ from those of `baltic simulate` on the same seed: 44 against 66 s for the slowest phone of seed 81, cut to 150 s in the former.

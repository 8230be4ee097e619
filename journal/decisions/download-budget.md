# A depth for each source, and a budget only behind a queue

All figures are simulated, one run each. *Small morning* is `morning` with 300 devices and 170 s, seeds 11; 12, which I tuned on. It ran with
stand-ins for the punching changes (patch 3 of the tail study, mappings charged for 31 s). Means include unfinished returns. Two runs of
nearly the same code differ by about 2 s. *Links* is 20 returns from 40 laptops, on links from 1.5 to 300 Mbit/s.

## The problem

`DownlinkWindow` steered a queue time by the measured delay, and every request counted against its limit. In a mass return the requests
wait at saturated sources, and the delay is theirs. The window then starved the fast sources: cone phones had an idle downlink for 16 s.

## Steps, in order

| Small morning | Mean excess, s | Idle downlink of cone phones, s | Violations | Links: mean excess, s |
| --- | --- | --- | --- | --- |
| The old window, without the stand-ins | 30.0; 30.4 | 16.0; 16.2 | 23; 16 | 2.66 |
| With them and the evidence fix | 32.4 | 18.7 | 21 | |
| The study's window patch too | 15.5 | 8.8 | 7 | |
| Only a depth for each source, no budget | 14.8 | 4.5 | 4 | 2.57 |
| Aligned spans too | 16.1 | 5.2 | 4 | 2.67 |
| Slow sources last, sources in proportion to the backlogs | 12.8; 18.8 | 2.7; 6.0 | 3; 3 | |
| The same with a budget while the *mean* delay is high | 24.4; 28.3 | 25.9; 19.4 | 18; 16 | 2.45 |
| With a budget while the least delay is high | 15.2; 18.6 | 4.4; 7.4 | 4; 4 | 2.48 |
| **Lower quartile of calibrated links, near the peak rate; gradual release** | **12.3; 17.4** | 4.4; 7.8 | 3; 1 | |

- **No budget at all is as fast**, but keeps a queue of over 70 ms behind a deep buffer, which `DownlinkUseTest` forbids, and opens 24
  links at 50 Mbit/s where 8 suffice. The budget stayed for that, and costs a cone phone about 2 s of idle time in a mass return.
- **A wrong reading must be cheap.** The mean delay of 20 sources is above any useful threshold most of the time. The budget now needs a
  quartile, a rate near the peak, and it is released by time alone.
- **Wrong guess: a new link's hidden queue can be estimated.** The old correction took a phone's longer path (101 ms against 71) for a
  queue, for ever, and one return ran at a tenth of its rate. Links now count only after they have delivered without a queue.
- **Releasing the budget in one step** to three times its size overshot by 100 ms. It doubles in six latencies, and then ever faster. The queue test failed on 4, 1 and 0 of 24
  other seeds with four, five and six.
- **A request counts only up to its source's depth.** One range of 128 KiB was a slow phone's whole budget, while it waited at the source.

## Aligned spans

A response ends at a stored signature, and a log that was itself fetched has one for each 128 KiB. To keep the overlap small, spans were
eight times that long. A source at 0.2 Mbit/s then held a feed for 30 s, the reorder buffer filled, and the end game fetched the span again.
Aligned spans need no overlap. Alone they gained no time (above). With slow sources last, fetched messages that were not stored fell from
4.3% to 2.4% (seed 11). Estimating a short span at a whole range, where the source had all signatures, collapsed the rate; spans now have that length.

**Spans end at multiples of a power of two.** The remaining duplicates came from returning devices as sources, each with its signatures
where its own requests had ended. They cost phones on 12 to 20 Mbit/s 5 to 6 s. This change alone: fetched messages exceed stored ones by
0.03% in place of 2.8%, and the mean excess is 12.5 s in place of 13.4 (seed 11, with the real punching changes).

## Sources

Candidates are ranked by their uplink class, and an online phone has none, because it has never measured it. In `mass-return` (seed 41)
those 45 phones, a sixth of all uplinks, served nothing while every other source was saturated: `catch_up_s` p99 was 58 s. An unknown
class now ranks as 16 to 32 Mbit/s. In a variant of two thirds the devices and a third of the backlog, excess p50 / p99 went from
10.0 / 18.0 s to 6.1 / 11.7 s; one class higher gave the same. Keeping cone devices off saturated public members was not kept: they take only 2% of those bytes.

## Evidence

A head that was only presumed for a peer was requested as a side branch, for ever, because that peer had no signature there. Heads that two
members offer are recorded one tick earlier than signed ones are fetched. Requests for evidence fell from 22,223 (seed 12) to 1,431 (seed 11).

## The transport

Deeper pipelines keep a queue in a source's own uplink. Random losses then switched on `FairShareLimit`, which halved that source for the
rest of the return: `CatchUpShapeTest#fetchesChannelWithFewestSourcesFirst` failed on 2 of 40 seeds, against 1 before and 0 now. A flow that fills its
uplink is exempt. Requiring three losses did not help. Giving the probed capacity to the restart window too left a slowed hub with 30 children.

## A slow response (K65)

A source whose one frame needed over 10 s lost its offers, and another peer's pruned floor then ended the download. Bytes that have arrived
now extend the timeout, at 16 kbit/s. A faulty peer can thus hold its offers for 128 s more for each frame; its claims are still released after 10 s.

## The budget keeps its gain

At each queue the budget fell to 1.75 round trips of the peak rate. Saturated sources and ranges of 128 KiB need about twice that, so a phone on 17 Mbit/s cycled every 2.5 s between
an idle downlink and a queue of 180 ms. Phones behind a policer, which never see a queue, had no idle time at all. The budget now falls by a tenth for each latency with a queue, from what is
in flight, and doubles in 16 latencies. The proxy is 45 cone phones of 8 to 48 Mbit/s that return to 150 devices, where the sources are also short.

| Decrease; doubling | Idle downlink | Dropped | Queue p90, ms |
| --- | --- | --- | --- |
| To 1.75 round trips; 6 (before) | 27.7% | 0.7% | 91 |
| 0.8; 10 | 27.3% | 0.7% | 84 |
| 0.9, from 0.3 above the bytes in flight; 20 | 22.6% | 0.6% | 75 |
| None | 23.6% | 1.8% | 126 |

With 16, and a timed-out source that is used again after its late response, `morning` (600 devices, seed 32) went from an excess p50 / p90 of 6.8 / 36.5 s to 6.2 / 22.0 s. The idle time of cone phones
under the budget fell from 5.5 to 2.5 s. That build also had other changes to the membership. `field` (seed 71) did not change: its slowest finished return has 25 s of headers and live messages.

## The deadline

All four violations of `morning`, seed 32, were a channel of 15 MB behind a `high` one of 118 MB, at about 10 Mbit/s. Always taking the smallest backlog first would
use the few sources of the large channel for one that every peer has, so the order changes only when the forecast exceeds 40 s. Seed 32 went from 4 violations to 1. The one that remained in
each of two runs was a symmetric phone without enough direct sources.

## Superseded heads

The endless evidence requests of `field` were heads that a peer had offered before a comparison or a presumption added a later one. Two heads of one peer look like a fork, and
the 16 positions of a busy feed evicted the lower one as soon as it arrived. Each offer's head is now requested once. Previews and evidence cost the three weakest phones 8, 5 and 3 s in place of 23, 13 and 17.
The rest is the renewal of moved heads every 10 s.

## A saturated uplink

Another program's upload keeps 2.4 s of queue on 1 Mbit/s, and the phone fetches 41 MB over 20 Mbit/s. Two seeds each, cone and symmetric.

| The upload starts | Before, s | After, s |
| --- | --- | --- |
| Before the return | 59 to 70 | 50 to 59 |
| 2 s into it | 90 to 121 | 46 to 54 |

- The sources entered PROBE_RTT every 10 s, which was every fourth round, and it cost two and a half. Waiting for 20 rounds gained 9 of 55 s alone.
- The budget kept the round trip from before the upload. It now follows a path that its own queue cannot explain. That is the second row's gain.
- Adding the uplink's queue to the depth gained 1 to 2 s. A shorter average of the rate gained 2 s more and was not kept. A larger initial budget, a larger maximum and a larger start-up window gained nothing.
- What remains is three round trips to join, five of slow start, and a reorder buffer of 8 MB, which allows about 13 Mbit/s here. A backlog above 45 MB still misses the 60 s.

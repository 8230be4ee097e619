# Measuring an uplink before it is needed

Figures are simulated, one run for each seed, unless marked real. Latencies are the live p99. Tuning used `burst` on seeds 71 to 94,
cut to 42 s. Only figures within a row or a table compare, since other parts changed in the same hours.

## Problem

`burst` collapsed on seeds 71, 78, 82, 87 and 88 (31 to 113 s), and eight more of 24 seeds exceeded 1 s. The frames of the author on
seed 71, counted by half seconds, showed four faults in a row:

1. It had 22 tree links on 6 Mbit/s, and committed 1.6 MB before any signal existed.
2. Each late batch went as a request to all 47 peers: up to 2,000 frames a second.
3. The stall lowered its measured message rate, so every 2 s it accepted 20 grafts and shed them again.
4. The shed children counted their gaps as backlog, and fetched 3 MB on the bulk lane, which had no admission.

## The probe

Two earlier entries end with "an idle uplink's capacity is unknown". A laptop now sends three trains of 16 padded packets, to three
peers, every ten minutes, and takes the highest rate at which one arrived.

| Not built | Why |
| --- | --- |
| Each push to many children as a train | It needs each path's delay without a queue, and a maximum amplifies that error. Leaves never learn. |
| The round trip of the train's last packet | A stalled peer lowers the result. With the spread of arrivals, a stall mostly raises it, which restores the old behavior. |

| Seeds 71 to 88 | Over 1 s | Worst, s |
| --- | --- | --- |
| No probe | 10 | 26.3 |
| The probe as the scheduler's capacity | 5 | 10.1 |
| That, and a child costs the time of 8 KB on the probed uplink | 0 | 0.72 |

On a later build, the cost without the capacity left 1.0 and 1.6 s on two of eight seeds, and 0.55 s with it. So the probe limits the
scheduler too. To keep a low probe harmless, the capacity is at least twice the sustained rate. Taking twice the *momentary* rate
gave 1.4 and 2.3 s on seeds 78 and 88, against 0.62 s. A batch of 16 KB raised the median of a quiet fleet from 93 to 108 ms.
The cost replaces `USUAL_UPLINK_BYTES_PER_MILLI`, which had been fitted to tests. `steady` at 600 devices did not move (168 to 174 ms
against 166 to 169 ms). On 60 real processes, `steady` shed no child and refused no graft.

## Containing an overload

A policer or Wi-Fi can hide the capacity, so I fixed faults 2 to 4 with the probe off. Seconds, each rule disabled alone:

| Disabled | 71 | 73 | 78 | 82 | 88 |
| --- | --- | --- | --- | --- | --- |
| Nothing | 1.7 | 1.3 | 1.0 | 5.6 | 10.2 |
| Progress restarts the timer of acknowledgements | 5.1 | 1.4 | 1.1 | 2.5 | 5.8 |
| No grafts for 3 s after shedding | 1.7 | 11.5 | 1.1 | 4.2 | 7.8 |
| Lazy peers' bulk requests count as repairs for 5 s | 2.0 | 1.5 | 1.9 | 22.3 | 11.4 |
| All three (an earlier run) | 19.9 | 1.4 | 5.0 | 26.3 | 10.9 |

The rows are noisy, and the timer's gain is mainly in frames. I then refused grafts for 10 s, which gave 2.6 to 4.3 s on three seeds
*with* the probe: phones whose neighbors had all shed a child stayed without a parent. Now a member remembers the rate at which it
shed, and a member whose neighbors are all full opens another link. That last rule alone took seeds 78, 80 and 82 from 3.5, 1.8 and
2.7 s to 1.0, 0.5 and 0.6 s. Without a probe the worst of eight seeds is now 6.2 s.

## Spare links for a busy channel

With 300 posts a second and four of six public members slow or frozen, the late devices were symmetric phones whose three links had all
failed. Suspicion takes 3.2 s, and the brokers for a new link are the slow members. Healthy devices, 12 seeds:

| Links in a busy channel | Over 2 s | Worst, s |
| --- | --- | --- |
| As in any other | 5 | 18.9 |
| At least 5 (chosen) | 0 | 0.64 |
| At least 6 | 0 | 0.63 |

## The root

`TreeStabilityTest` sat at its limit because of the root, and not because of any cost. One of 180 joiners heard of no root within a second,
elected itself and won by its hash, so each message made a detour over a slow link. A joiner now loses ties for 10 s. The p95 on eight
seeds went from 405 to 511 ms to 200 to 206 ms. My first remedy, a penalty for members without a near neighbor, gave 192 to 561 ms, and added
nothing to the second.

On `slow-uplink` seed 71 the root is a slow device, and its one link was to another. Both fell 27 s behind, and each break of that link
made the fleet hunt for paths. An overloaded root now yields: 3.0 to 2.6 s on the workload cut to 50 s, and with the other changes 3.2 to
1.25 s in full.

## The slowed hub

A reduction of `hubs` (200 devices, five hubs that drop to 0.5 Mbit/s) reproduces the lost messages on 2 of 8 seeds. The hub's queue
holds 100 to 190 ms, below the monitor's threshold. Now 40 ms count as congestion if the connections lose 15% of their packets. With an
earlier form of this signal, none of eight seeds lost a message, and without it four to seven did. Loss alone would have marked policers and
wake-ups as congested. `field` at 400 devices keeps its excess.

We had blamed the announcements. They are a tenth of the link. Counting packets showed a congestion collapse: 400 KB/s offered to 62 KB/s,
for half a minute. Dozens of connections each retransmit at the transport's minimum rate of 12 KB/s. **That remains:** a hub still lags by up
to 50 s once. None of these changed that lag, or `SlowHubTest`'s isolation, beyond the noise:

- A minimum rate of 3 or 1.2 KB/s; one probe instead of two; probe intervals of up to 4 s; no new data during a probe timeout.
- Refusals on the control lane; no repair grafts while congested; advertising a congested member as full.
- Dropping all parents under heavy loss; asking six peers for acknowledgements instead of all (saves took longer).
- Not forwarding repairs to a parent. It halves the first flood, and costs repairs whenever a tree changes.

Two things stayed. A congested member does not update the routes of lazy peers that cannot use them; it sent 300 a second, and I could
not separate a gain from the noise. It also keeps silent links for the longest lease: on 16 seeds of `SlowHubTest`'s scenario, the longest
isolation went from a mean of 4.4 s to 2.4 s. One seed still exceeds the test's 10 s. Not closing the links of shed children as well gave at
most 8.0 s and a fifth fewer offers, and would shorten the scheduler, but took `slow-uplink` seed 71 from 1.25 to 1.7 s.

## Frames for each live message

In `steady` at 600 devices, a delivered message takes 1.02 pushes, 1.09 announcements, 0.63 heartbeats and 0.49 statuses; on 0.1.0 it takes
1.02, 0.94, 0.61 and 0.45. Announcements and statuses share the heartbeats' packets, and heartbeats and announcements are nearly twice as large
as on 0.1.0. I removed no frame.

## On new seeds (278c67cf)

| Workload, seeds from 101 | Result |
| --- | --- |
| `burst`, 18 seeds | Live 0.21 to 0.45 s, saves 0.16 to 0.42 s |
| `slow-uplink`, 8 seeds | 1.10 to 1.16 s, and **3.9 s on seed 106**, which I did not trace |
| Slow and frozen public members, 6 seeds | 0.13 to 0.35 s on healthy devices |
| The same, real, seeds 1, 101 and 102 on eight cores | 0.59, 0.82 and 1.32 s; saves 0.53, 0.28 and 0.21 s. An earlier build on four cores gave 2.06 s. |
| 60 KB posts, 5 seeds; `hubs` with 2,000 devices, seed 61 | No violation. The longest delay in `hubs` fell from 136 to 28 s. |
| `TreeStabilityTest`, 8 seeds | p95 197 to 217 ms, against its limit of 500 |
| `SlowHubTest`, 24 seeds | One reaches its limit of 10 s |
| `ScaleFailureTest`'s public hub, 8 seeds | Live 0.36 s at most, but **6 exceed its limit of 30 children**: the slowed hub has 25 to 48 |

**At full size, both small workloads collapse on real processes** that share eight cores: the processors are saturated from the first posts
to the end, even 110 s after the burst. `burst` has a median of 14 s and 7 `lost`; `slow-uplink` has 89 s, 75 `lost` and 2 `caught_up_overdue`.
92a79b2 gives a median of 13 s on `burst` cut to 70 s, so the probe is not the cause. I have no profile of that state. Cut to 60 s and to 34 and
27 devices, they use 50% and 75% of the cores, and give 0.23 and 1.68 s without a violation.

Saved posts a second on two cores (real, alternating, on a busy host): 4,178, 5,049 and 4,233, against 4,075, 4,802 and 4,164 on 0.1.0. The author
costs 160 to 190 µs a post and each receiver 35 to 60.

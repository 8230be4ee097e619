# Spending few punches well, and the uplinks of relays and sites

All figures are simulated, one run each. `a1` to `a3` are `morning` with 400 devices for 132 s and seeds 111 to 113, and `a4` is `morning-satellite`
with seed 114. I tuned on these four. Times are the mean `catch_up_overhead_s` of a class of phones, and are cut off by the end of the run.

## Physics

- A birthday punch needs sockets times probes of about 64,512. A NAT of 128 mappings holds about 100 sockets, which meet a cone's whole budget
  of 896 probes 75 times in 100, once in 31 s. A cone laptop affords two or three punches in that time. Mappings, not uplinks, are scarce: at the peak of `a2`
  nine of ten laptops with over 40 Mbit/s had spent their budgets, and several sent under 10 Mbit/s.
- A phone without UDP reaches only public members. It has their uplinks and nothing else.
- The phones of a site share one uplink. Each takes the others' queue for a longer path, so none controls it.

## What the traces showed

| Cause | Evidence |
| --- | --- |
| The lifetime stayed at the assumed 301 s for 60 to 90 s | One server ran the test. Half of them leave, and an overloaded one answered one binding request in 4 s. |
| The first links got the mappings | A phone punched two sources of its small channel and two phones with 4 Mbit/s, and then had nothing for 75 s. |
| Cones probed for sockets that did not exist | A phone leased seven punches, and its NAT held one. |
| Cones sent nearly always all 448 probes | They stopped only after the path's validation, two round trips after the match. |
| Cone phones punched returning symmetric phones | Any carrier of the channel counted as a source. |
| A source that had timed out behind a relay was never asked again | Its offers stay expired while any other peer has unexpired ones. With only such sources, no punch was urgent either. |
| A saturated relay opened no stripes | The rule against padded TCP trials also refused the empty echo that opens a stripe. That is why weights had never helped a phone without UDP. |
| A satellite site's uplink had a queue of 1 s | Nine phones had 10 to 20 outside links each, and served through them. |

## Steps

Violations of `incomplete_after_60_s`; the symmetric phones' mean in seconds.

| Build | `a1` | `a2` | `a3` | `a4`: violations; site phones |
| --- | --- | --- | --- | --- |
| bc3228e1 | 7; 23 | 18; 39 | 2; 22 | 3; 47 |
| Order by class, two at a time, probes after the sockets, three servers, TCP weight 32, one phone for a site | 9; 20 | 15; 33 | 5; 23 | 0; 27 |
| Tests pass an overloaded server, laptops measure early, 256 sockets for fast cones, probes stop at the match, stripes | 2; 14 | 14; 33 | 2; 20 | |
| Weight 8, stalled sources, no symmetric phones as sources, spare sources, the relay's slower probing | 1; 10 | 13; 32 | 5; 24 | 0; 28 |
| With the download side's deadline for small channels | | 7; 32 | 0; 20 | |

The changes within a row were not measured alone; a run takes five minutes, and two builds differ by several violations through timing alone.
84% of the punches in the last row succeeded. `a2` is the hard seed: 22 Mbit/s of public uplink survive, for five phones without UDP.

Messages that a phone without UDP fetches in 24 s beside six symmetric ones through one relay of 30 Mbit/s, two seeds; then the sum of all seven, in thousands:

| The relay's queue | Policer | 21 ms | 64 ms | 400 ms |
| --- | --- | --- | --- | --- |
| Before | 2,056; 2,832 | 1,016; 288 | 5,312; 1,408 (73) | 2,440; 3,080 (69) |
| Stripes, weight 32 | 1,768; 3,160 | 408; 1,408 | 23,920; 13,200 (70) | 19,872; 27,328 (62) |
| And a limit that rises by 10% a second, not a sample | The same | 608; 3,952 | 18,400; 26,240 (67) | 21,520; 32,832 (64) |

The slower rise halved the round trips through the relay. It lost a slow relay's capacity estimate in `PathTest`, so the rise is now quadratic.

## At full size

600 devices for 300 s, bc3228e1 and then the result, which includes the download side's changes. I traced the first column's runs, but did not tune on them.

| Workload and seed | Excess p50 / p90 / p99, s | Live p99, s | Violations | Mean of phones without UDP; at sites, s |
| --- | --- | --- | --- | --- |
| `morning` 101 (without the last rule below) | 8.7 / 43 / 148; 8.2 / 32 / 77 | 11; 3.1 | 13; 7 | 112 to 41; 8.4 to 6.7 |
| `morning` 102 | 9.3 / 24 / 185; 11 / 26 / 104 | 2.1; 7.4 | 14; 7 | 166 to 160; 8.3 to 11 |
| `morning-faults` 101 | 5.8 / 43 / 138; 6.8 / 28 / 66 | 25; 3.8 | 13; 4 | 100 to 22; 6.4 to 7.3 |
| `morning-satellite` 101 | 20 / 51 / 189; 16 / 34 / 59 | 18; 2.1 | 41; 3 | 128 to 40; 43 to 21 |

Seed 102 is worse in its median and its live p99, and I did not trace that.

## What failed, or was not built

- **A TCP weight of 32** starved symmetric phones down to 8 KB/s, and their requests timed out.
- **Waiting for a source of the class that the backlog deserves** cost 7 s where all sources are slow. It now waits 0.9 s for the first attempts.
- **A relay behind a policer or a queue of 21 ms** still loses 10% to 15%, since it sees no delay, and TCP then gets almost nothing. Loss as its signal
  would also count the phones' radio loss, and could lower the limit without end.
- **A tunnel through one punched laptop** adds no uplink where that laptop carries the channel. It would pool the fast laptops of all channels: in `a2` one
  channel has five and two have one. It needs a choice of hubs by their neighbors, and tunneled links that count as regular sources. Not built.
- **TCP hole punching** would give phones without UDP other uplinks, but many networks that block UDP use a proxy, and the testbed's NAT has no such model.
- **A policer looks fast** to the uplink probe until it is saturated, so 5% of the cones attract punches that they do not deserve.

## Extended seed 124160

It failed on three intermediate builds. Its 27 symmetric members all join through one contact of 5 Mbit/s at once, and about 150 relayed links fill that with control traffic.
I ran it with warm-ups that differ by multiples of 137 ms:

| Build | Runs with a late return | With a late `caughtUp` or half-done link |
| --- | --- | --- |
| bc3228e1 | 2 of 6 | 1 |
| The changes above, and no relayed observers | 2 of 6 | 0 |
| And at most 6 relayed sources (not kept) | 2 of 8 | 2 |
| That, without the relay's slower probing (not kept) | 0 of 8 | 5 |
| The second row, and links on an overloaded relay get only half the budget (chosen) | 1 of 9 | 1 |

The trace found a real bug. A joiner that assumes a direct path reported the ticket's address as its own observation, so three symmetric members took themselves
for cones and attracted 20 relayed links each. The one late `caughtUp` that I traced is the known false head of a source that has delivered and left.
**The seed is still marginal**, and its listed run passes partly by timing. What remains is that a relay's delay makes links look congested, so members open more of them.

## Long round trips

The limit of two open proposals made `SaturatedUplinkTest` fail: behind 2.4 s of queue each punch takes about 10 s, so a symmetric phone had its fourth
direct source only after 40 s. The limit now grows by two for each second of the round trip. Eight seeds of that test's three cases, simulated:

| Variant | Cases that miss the 60 s |
| --- | --- |
| Before the order of punches (3a6ba5ba) | 3 of 24 |
| Two proposals | 5 |
| A lease of three more round trips | 4 |
| A budget of 10 MB | 5 |
| More proposals (chosen) | 0 |

The slowest cases still end 1 s before the deadline. `morning` was not run again.

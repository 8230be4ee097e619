# Returns behind symmetric NATs, and slow paths

Figures are simulated, one deterministic run for each seed, unless marked real. "Before" is 041a877 and "after" is
31d5cbe, which also has other people's changes to the membership. Pairs are the two largest excesses of a run, in seconds;
with about 185 returns the second is near the p99.

## The floor

`churn30` with 900 devices has nine public members, of which six survive. I cut each file to `t` = 232 to 335 s and to its
public and symmetric devices and 32 cone laptops, which runs in a third of the time. A fluid model gives the floor: the
online public uplinks, less 1.64 IP bytes for each live byte to a symmetric device, 8% of overhead, and a first byte 0.95 s
after the return. It ignores that a public member carries three of four channels, and that a death takes time to detect.

| Seed | Floor with equal shares | Floor with the largest lag first | Before | After |
| --- | --- | --- | --- | --- |
| 41 | 2.6, 2.6 | 2.6, 2.6 | 3.6, 3.3 | 3.0, 2.7 |
| 45 | 4.1, 4.0 | 3.7, 3.6 | 7.3, 4.0 | 6.8, 4.9 |
| 47 | 14.2, 13.9 | 8.7, 8.6 | 18.0, 17.2 | 17.2, 15.0 |
| 48 | 7.2, 6.1 | 5.0, 4.9 | 9.4, 5.5 | 7.7, 6.1 |
| 50 | 5.3, 4.5 | 3.8, 3.5 | 7.8, 6.1 | 8.9, 3.5 |
| 51 | 3.0, 2.9 | 2.9, 2.9 | 3.5, 2.7 | 3.6, 2.6 |
| Mean | 6.1, 5.7 | 4.5, 4.4 | 8.3, 6.5 | 7.9, 5.8 |

These are the six of seeds 41 to 52 with the highest floors; tuning used seeds 2, 7, 10, 13, 14 and 20. The tail is mostly
physics. In the worst stretches all surviving uplinks run at line rate, and cone devices take 1% of their bytes, so there
was no waste to remove. With equal shares the 7 s target is out of reach on 3 of the 32 seeds that I modelled (2, 7 and 47),
and with the best order that I modelled on two. The gain of these changes here is about as large as the noise between two builds.

## What changed

| Change | How I knew | Its own gain |
| --- | --- | --- |
| The channel whose sources need longest goes first, not the largest | With three contacts, a channel with one carrier finished alone | Four fleets with such a channel, median excess: 2.06, 2.41, 1.82, 2.38 without it; 1.55, 1.63, 1.56, 1.59 with it |
| The source with the fewest open requests gets the next one | Two of six sources had no request for 15 s, since the nearest took every free byte of the device window | Largest excess, mean: 11.2 to 10.1 on four tuning seeds, but only 8.3 to 7.9 on the seeds above |
| A joiner dials on until two contacts observe it | With three of four dials dead, a new symmetric phone punched in vain for 2 s | Longest join on three seeds: 3.5, 3.1 and 4.1 s to 1.8, 1.8 and 1.9 s |
| A proposal that the contact cannot broker is forgotten, also after the connection became a link | A phone offered to its third source through the same broker five times | Largest excess in the four fleets: 2.7, 1.8, 1.6, 2.8 to 1.6, 1.7, 1.6, 2.8. I did not trace the last |
| The congestion reference follows the links' base round trips | Laptops whose neighbors were mostly satellite phones took themselves for congested, and served one client | Phones on satellite links with a 77% backlog, late channels of 54: 49, 47, 38 without it; 23, 6, 1 with it |
| A longer silence before a request moves, in a long catch-up | Real, behind a policer: 19% of the messages were fetched twice | Real: 55.8, 56.7, 56.8 s to 51.8, 52.3, 53.2 s, and 10% twice. Both had a rate limit in the transport that was later reverted. No effect on the six tuning seeds |

Simulated `steady` with 900 devices did not move: on seeds 1 to 3 the median excess is 1.53 to 1.55 s and the largest 1.7
to 1.8 s, before and at 6d788ad.

**Real processes**, 041a877 beside 4f486ae on three cores each, three runs. 35 devices are online, three of them public,
and one channel has a single public carrier. Five symmetric phones return, each about 40 MB behind. The later build also
starts about 0.1 s faster, which is not this work's gain.

| Excess | Before | After |
| --- | --- | --- |
| The first return, 2 s into the run | 4.28, 5.89, 5.65 | 3.85, 5.26, 4.69 |
| The other twelve | 1.79 to 2.38 | 1.60 to 1.85 |

The first return needs 1.6 to 3.1 s for its first link alone. I take that for the fleet's compilation on the shared cores,
and did not check it.

## Large posts

150 devices, three of them public, and one post of 60 KB each second in each of four channels. The symmetric devices' live
payload alone takes 44% to 89% of the public uplinks. Counting a public member's frames by receiver showed 109 MB of
repairs to cone devices in one run. An overloaded public member pulls and so had no parent. Each of its cone neighbors
then fetched every post of its symmetric children from it.

| Seeds 1 to 6 | `lost` | Late channels | Public bytes to cone devices, MB |
| --- | --- | --- | --- |
| Before | 46 | 24 | 909 |
| A member that pulls still pushes towards the root, with the earlier changes to the catch-up | 43 | 14 | 757 |
| That, and cone devices stagger their requests to a public member | 34 | 11 | 647 |
| That, and a public parent's cost grows with the message size | 21 | 13 | 632 |
| Both (chosen) | 19 | 16 | 531 |
| Both, and no request to a public member while another laptop offers anything | 14 | 11 | 515 |

I left out the last: one stuck laptop would block the public member, as a similar rule for relays once did. On seeds 13 to
18, which no choice used, `lost` went from 69 to 27 and late channels from 27 to 19. Violations remain from a live share of
about two thirds. The checker's model leaves out headers and the bytes that publics must send to cone devices, but the promise
speaks of payload, so I did not ask for a wider exemption.

## What failed

- **Serving the largest lag first** (57bac93, reverted). Requests carry the client's lag, and a source paces the other
  clients while their links queue. With a queue target of 15 ms the tuning seeds' means went from 8.8, 7.0 to 7.3, 6.7; with
  30 ms to 8.2, 7.2; and with 50 ms to 9.6, 7.5. So the p99 gains 5%, with a threshold below the jitter of a busy machine,
  where one starved client would throttle all others. It would need a run on real machines first.
- **Requests beyond the device window for symmetric devices.** Traces still show idle sources while slow ones hold the
  window. Allowing each source one, two or four requests gave means of 8.8, 9.5 and 8.2 against 9.4, and none helped the
  second largest: on full uplinks it only moves the wait to another phone.
- **Counting only laptops as sources** of a slow catch-up: 27 late channels by satellite instead of 22.
- **A check of the device's queue before an idle source overtakes another.** It was our first guess for the duplicates
  behind a policer. Counting showed 2 to 16 overtakes among about 50 overdue requests, and the times stayed at 50 to 61 s.
- **Every link a satellite link** did not move: 37 late channels and 8 `lost` before, 38 and 9 after, on three seeds. One
  real run of that shape (just before 6d788ad, 34 nodes in each process) was worse than its simulation: 45 late channels
  and 15 `lost` against 15 and 3, with cone phones at 70 to 84 s. I did not find out why. In simulation the public uplinks
  drop almost as many bytes as they send, and relayed links take a quarter of the rest.
- **Saving work on starved machines.** In the real runs with 600 to 6,000 devices, fetched and pushed messages exceed the
  stored ones by at most 2%. There is no repeated work left to remove in this layer.

## When the tail at 0.3% public members grew

The shares table's p99 excess for that row went from 3.41 s, on a version with heartbeats every second, to 12.4 s. On 041a877,
before any change in this entry, the same workload gives 14.9 s, and on 4f486ae 17.7 s (simulated, one run each, about 480
returns). Most of the rise is therefore older, and was not bisected.

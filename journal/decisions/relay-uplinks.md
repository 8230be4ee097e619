# Relays measure what they deliver, and catch-ups use every source that they have

All figures are simulated, and each is one deterministic run. The bugs have their own entries in `../bugs/network/`.

## The problem

In `morning-faults` (seed 54111) two contacts of 7 and 14 Mbit/s survive. Their round trip stayed at 0.5 to 1.1 s for two minutes, while they often reported no queue. Behind a policer a relay kept no limit at all.
Both have one cause: a relay gets no acknowledgement for what it forwards, so it knew only what it had sent.

## A deep queue

One relay, 30 phones that cannot punch, two seeds at each of 7 and 14 Mbit/s. The modem's true queue, in ms:

| Variant | p90 | Maximum |
| --- | --- | --- |
| Before | 480 to 1,052 | 1,101 to 1,359, full |
| A relay's first fall of the capacity proves no foreign delay | 231 to 501 | 476 to 1,101 |
| And a packet counts once the queue's delay has passed (a run of 60 s in place of 80) | 85 to 99, at 99% of the link | 145 to 185 |
| And pings in every sample (not kept) | 84 to 99 | 119 to 224 |

The measured queue is a round trip old. Without that in the delay, the relay of extended seed 124160 (5 Mbit/s, 320 ms) still swung between 1.6 and 11 Mbit/s, and its last return ended at 123 s; with it, at 112 s.
That seed fails for 3 of 6 warm-up times on `ded54f90`, and for 1 of 6 with these changes, so it is still marginal.

## A policer or a short queue

One relay of 30 Mbit/s, a phone without UDP and six symmetric ones. Thousands of messages that the first has after 24 s; each of the others has 7 to 13.

| Variant | Policer | Queue of 21 ms | Queue of 100 ms |
| --- | --- | --- | --- |
| Before, seed 1 | 2.1 | 0.4 | 9.4 |
| Single probes; 7% of them lost; a loss that persists at 70% of the rate is random | 2.1 | 13.8 | 26.0 |
| Single probes, 40% lost; seeds 1 to 3 from here on | 0.8 to 2.2 | 0.7 to 2.1 | 0.9 to 25.3 |
| Three probes in a row, 40% lost | 2.5 to 11.3 | 2.5 to 10.6 | 21.6 to 24.4 |
| And 17% under a limit | 17.3 to 21.3 | 2.2 to 17.3 | |
| 18%, and 7% at a relay (chosen) | 22.8 to 27.3 | 14.2 to 20.9 | 24.8 to 28.5 |

The rows are steps, and the last also has the change for deep queues. The total goodput behind the policer falls by 3 to 4%.

- **Wrong guess: that a lower rate tells a policer from random loss.** A relay starts at twice the policer's rate, so its loss persisted through three steps, and the limit was dropped. On a link with 10% of random
  loss the test was itself random, and cost a quarter of the goodput. The position of the probes decides instead, and no experiment is left.
- **Bursts between pauses** overflow any queue, and gave a capacity of a third of the link. The probes now stop when a sample has under a quarter of the average rate.
- A relay's limit now lasts while it runs above two thirds of its capacity. It had expired 4 s after the last queue, just when the senders had recovered.

## Wire bytes without UDP

A lone phone, complete catch-ups, five kinds of link and two seeds. Wire bytes for each payload byte are 1.11 to 1.21, against 1.10 to 1.25 before, and 1.06 to 1.11 with UDP. They are a product:

| Factor | Value | Cause |
| --- | --- | --- |
| Packets and ranges | 1.04 to 1.07 | 1.04 is their headers. The rest is repetitions while TCP holds a packet. |
| TCP and TLS | 1.05 to 1.06; 1.10 with 2% of loss | Headers, a short segment after each burst, and the acknowledgements of acknowledgements |
| Messages fetched twice | 1.00 to 1.06 | A burst goes to one stripe, and the end game repeats a request that waits there. |

So 1.09 is the floor of this design, and **I did not reduce the rest.** Packets of 1,422 bytes would save about 2%, but a source does not know that the relay's other leg is TCP. A relay that spreads a burst over the stripes was not built.
It matters at the margin: the one violation of `field` 54131 is such a phone, whose downlink of 4 Mbit/s was full for all 64 s.

## Fleets

`morning` has 600 devices, `scarce-relays` 1,400 for 260 s, and `field` and `hubs` 1,000. No run has a half-open link. "Early" is a draft of `0edf84d7` whose delay lacks the round trip, and "late" one that has it; the early runs of `scarce-relays` and `hubs` also lack the spreading over relays.

| Workload | Seed | Build | Excess p50 / p90 / p99, s | Late channels | Longest isolation, s |
| --- | --- | --- | --- | --- | --- |
| `morning` | 54121 | `802b3441` before a rebase | 7.6 / 20 / 51 | 3, and 3 `lost` | 2.2 |
| `morning-faults` | 54111 | `ded54f90` | 3.5 / 38 / 104 | 14 | 4.6 |
| | 54111 | Late | 3.3 / 22 / 69 | 7 | 3.8 |
| `morning-satellite` | 54151 | Early | 17 / 61 / 215 | 36 | 3.9 |
| `scarce-relays` | 54101 | `ded54f90` | 3.1 / 14 / 32 | 0 | 1.8 |
| | 54101 | Early | 2.7 / 22 / 43 | 0 | 2.0 |
| | 54102 | `2214c703` before a rebase | 3.1 / 13 / 44 | 0 | 5.3 |
| | 54103 | `802b3441` before a rebase | 2.2 / 18 / 27 | 0 | 2.0 |
| `field` | 54131 | `ded54f90` | 1.7 / 4.3 / 40 | 1 | 3.5 |
| `field`, 200 s | 54132 | `802b3441` before a rebase | 1.4 / 5.1 / 11 | 0 | 4.5 |
| `hubs` | 54141 | Early | 1.3 / 1.4 / 2.1 | 0 | 1.1 |
| | 54142 | `2214c703` before a rebase | 1.3 / 1.4 / 1.6 | 0 | 3.0 |

Each run costs 8 to 25 CPU minutes, so only `scarce-relays` has its three seeds. The three `lost` are phones without UDP that have about half of their backlog after 233 to 265 s. The public uplinks that survive
have 15.5 Mbit/s, on which those three alone need 206 s. I did not trace what took the other half.

- **The satellite site is not decided by its link.** A crew on 65 Mbit/s has a floor of 18 s. I cut seed 54151 to one channel and 125 s: its two sites had an overhead of 67 and 53 s, and 45 and 46 s once they no longer served other sites.
  The violations of the deadline fell from 32 to 20. In a partial trace after the fix, each arrival of a lower id moved the fetching to a phone that started again from its first window, which cost about 10 s. A lone site with idle laptops needs 41 s for a floor of about 36, and 23 s for 82 MB at 65 Mbit/s.
- **Returns that stay incomplete for minutes** are of three kinds. Four phones without UDP share 30 Mbit/s of public uplink with symmetric ones, and alone would need 142 s (`morning-satellite` 54151).
  A NAT of under 200 mappings spends its punch on a slow source. And a NAT whose budget is spent waits 90 s for the test of its lifetime, which an interruption has delayed (`morning-faults` 54111).
- **`scarce-relays` misses 8 / 30 s.** From 80 to 140 s one relay of 20 Mbit/s is left, of which idle links take about 5. Three of the four slowest phones of seed 54101 had punched a source that lacks one of their three
  channels. For the slowest, it delivered 25 MB in 3 s, and the last 12 MB took 40 s through the relay. The fourth had punched an uplink of 2 Mbit/s. A hub with all channels was linked to each, and relayed.
  The two runs of that seed differ in the punches' outcomes, so they cannot compare builds.

## Shuffled entries in place of walks

`churn30`, 600 devices for 200 s, on `ded54f90` with and without `a5439c64`.

| Seed | Links opened | Offers; refused | Completed handshakes | Walks | Longest isolation, s | Excess p50 / p90, s |
| --- | --- | --- | --- | --- | --- | --- |
| 54161, with | 1,094 | 1,693; 170 | 1,294 | 81 | 3.0 | 1.2 / 1.7 |
| Without | 1,124 | 1,618; 93 | 1,299 | 235 | 3.0 | 1.2 / 1.7 |
| 54162, with | 1,308 | 2,054; 223 | 1,508 | 94 | 3.0 | 1.3 / 2.4 |
| Without | 1,304 | 1,890; 125 | 1,478 | 267 | 2.75 | 1.4 / 2.3 |

It opens no more links here. It costs 5 to 9% more offers, most of which are refused, and saves two thirds of the walks. Clustering and path length differ by under 3%. I kept it.

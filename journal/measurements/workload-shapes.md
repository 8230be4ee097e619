# Workloads of other shapes

## The problem

The standard workloads share one shape: 1 KB messages, large channels and good links. To find what that shape hides,
about 45 other files were written with a separate generator and simulated, one seed each. Every figure here is simulated,
from a single run, and describes the code at the time of the run.

## What broke

| Shape | Symptom | Cause | Outcome |
| --- | --- | --- | --- |
| Crews of two, 2,000 devices | 10 `isolated_over_30_s`; a phone sent 51 kB/s (7 kB/s at 500 devices) | Each lone follower flooded the membership with searches. The forwarding budget dropped some, a dropped search counted as fruitless, and the retry came after 240 s. | With a rendezvous in place of the flood: no violation and 2.0 kB/s, at 2,000 and at 8,000 devices. |
| Crews of two, later | Save p99 15.7 s | A laptop author counted itself among the three laptops that make a channel large, and waited 15 s before it recruited a holder. | 2.7 s at 68e4ccc. |
| 400 devices with 20 of 300 channels each | 152 s of CPU-bound wall time for 30 s of warm-up | A channel with too few laptops is always short of links, and each pass rescanned every neighbor's view for each such channel. | The whole 360 s later took 143 s. |
| 60 KB messages, 3 per second and device, 20% symmetric | Live p99 23.6 s; 1.85 copies | The three public members sent at line rate, mostly repairs. | 5.8 s and 1.33 copies at 68e4ccc. |
| The same with returns | 24 late returns, 82 `lost` | Demand above the public uplinks: a fault of the checker's exemption, not of the product. | See [checker.md](../decisions/checker.md). |
| A backlog of 77% of 60 s, on 2 Mbit/s or on a satellite link | 45 and 14 late sessions; up to 66 and 74 s | The promise leaves 12 s for everything but payload. The first message came after 2.4 and 5.0 s, and the transfer lost another 11 and 9 s to a slow ramp, duplicates, live traffic and the tail. | 1 and 6 late sessions at 68e4ccc. See the second round. |
| Every link a satellite link, contacts too | 7 late sessions, all symmetric | Relayed sources shared the 1 Mbit/s uplinks of the contacts that were already direct sources. | 15 late sessions and 3 `lost` at 68e4ccc. Still open. |
| 15% loss on every link | Clean at first; 1 late session at 68e4ccc, symmetric | Probably requests to slow relayed sources fill the device's window: a direct source got 2 requests in 45 s. | The windows collapsed. See the second round. |

## A wrong guess

The 60 KB collapse looked like a push timeout that ignores message size, plus too many children per laptop. Changing each
alone and both together showed that neither was the cause:

| Variant | Live p99 (s) | Copies | The same without symmetric devices |
| --- | --- | --- | --- |
| As it was | 23.6 | 1.85 | 1.3 s, 1.68 |
| Push timeout 2 s in place of 250 ms | 19.0 | 1.48 | 2.8 s, 1.23 |
| At most 8 children in place of 48 | 23.5 | 1.76 | 1.0 s, 1.48 |
| Both | 18.9 | 1.47 | 2.6 s, 1.24 |

The timeout explains the copies. The latency came from the public uplinks, which all symmetric devices need and which cone
devices used as well. Removing one ingredient from the workload found that faster than changing constants did.

## The second round

The files were gone, so these are new and partly harsher. Each has three public members, a fifth laptops, 20% symmetric
devices (10% by satellite), three of four channels for each device, Zipf authors, and 20 to 30 returns in 240 s. The table is
from a seed that no tuning used, d61c94b against 16c517a. "Late" counts channels. `CatchUpShapeTest` keeps small versions.

| Shape | Late, `lost` before | After | Excess p50 or live p99, s |
| --- | --- | --- | --- |
| 120 devices, phones on 2 Mbit/s, 77% backlog | 0, 0 | 0, 0 | Excess 10.2 to 8.1 |
| Phones on 10 Mbit/s and 300 ms, 77% backlog | 15, 0 | 2, 0 | Excess 13.5 to 11.7 |
| 15% loss on every link, 36 MB | 60, 15 | 0, 0 | Excess 93.3 to 15.5 |
| 150 devices, a 40 KB post each second in each channel | 0, 0 | 0, 0 | Live 5.0 to 5.1 |
| The same with 60 KB | 9, 40 | 6, 0 | Live 30.8 to 14.4 |
| 100 devices, every link 1 Mbit/s up and 300 ms, 2.4 MB | 20, 4 | 20, 3, and one isolation | Excess 34.6 to 39.6 |

The first three are explained in [catch-up-scheduling.md](../decisions/catch-up-scheduling.md).

### Large posts

The `lost` messages were the product's fault, in two ways. Long feeds always went first, so a short one waited for 119 s.
And the overload sustained itself: pushes queued, the repairs that raced them all became duplicates, and so did the
fetches of every peer that a slow author asked to hold its post. The public uplinks stayed full until the posts stopped.

| 60 KB, seed 1 | `lost` | Late | Copies |
| --- | --- | --- | --- |
| Oldest first, which all rows below include | 69 | 12 | 1.37 |
| Pull, without pushes, in a channel that lags by 3 s | 21 | 7 | 1.23 |
| Relayed links last in the tree | 28 | 12 | 1.38 |
| Repairs above 256 KiB on the windowed bulk lane | 49 | 12 | 1.35 |
| The hold timeout follows the push timeout | 62 | 12 | 1.34 |
| Failed: always fetch over relayed links | 61 | 12 | 1.36 |
| Failed: suspect a parent after 4 s in place of 0.7 s | 77 | 12 | 1.37 |
| Failed: at most four children for large messages (refusals caused 115,000 grafts) | 82 | 12 | 1.29 |
| The four that worked, timeouts by message size, and pulling in all channels at once | 1 | 3 | 1.03 |

Without a clear gain on six runs, and dropped: preferring the channel with the fewest sources, and relays for a channel
with one public carrier. Dropping the parents during every long backlog gained nothing clear either.

Open: once live traffic takes about three quarters of the public uplinks, or a channel has a single public carrier, some
symmetric returns are late, and some seeds still have `lost` sessions (9 on seed 2, where other returns are exempt for
lack of uplink). With 40 KB posts, one of five seeds has up to 9 late channels.

### Every link a satellite link

Open. Of about 65 MB that the three public members sent in one run, frames were 27 MB. Their queue holds 100 ms of a 1.2 s
round trip, so it overflows, links miss heartbeats and are replaced, and each of 500 to 2,500 relayed handshakes crosses
the same uplinks. A longer step timeout for handshakes cut the relays by 15% to 30%, and the late channels hardly at all.
No setting of the catch-up moved this shape.

A third round is in [public-uplinks.md](../decisions/public-uplinks.md).

## What held

No violation at the first try: one channel for 20,000 devices; sessions of 72 s; 50% symmetric; three contacts for 2,000
devices and one for 100; 60 devices; almost only phones; 5% and 15% loss; satellite phones with the usual backlog; payloads
of 0, 20 and 65,536 bytes; a burst of 5,000 posts; 670 returns within 5 s (the symmetric ones exempt, at up to 142 s); every
device killed at once; flapping laptops; a new four-way partition every 13 s; all laptops but the contacts killed; all
contacts and half of the rest killed; slow contacts; three quarters of the laptops' disks emptied; every NAT rebinding at once.

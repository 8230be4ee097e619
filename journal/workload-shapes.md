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
| The same with returns | 24 late returns, 82 `lost` | Demand above the public uplinks: a fault of the checker's exemption, not of the product. | See [checker.md](checker.md). |
| A backlog of 77% of 60 s, on 2 Mbit/s or on a satellite link | 45 and 14 late sessions; up to 66 and 74 s | The promise leaves 12 s for everything but payload. The first message came after 2.4 and 5.0 s, and the transfer lost another 11 and 9 s to a slow ramp, duplicates, live traffic and the tail. | Open: 1 and 6 late sessions at 68e4ccc. |
| Every link a satellite link, contacts too | 7 late sessions, all symmetric | Relayed sources shared the 1 Mbit/s uplinks of the contacts that were already direct sources. | Open: 15 late sessions and 3 `lost` at 68e4ccc. |
| 15% loss on every link | Clean at first; 1 late session at 68e4ccc, symmetric | Probably requests to slow relayed sources fill the device's window: a direct source got 2 requests in 45 s. | Open. |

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

## What held

No violation at the first try: one channel for 20,000 devices; sessions of 72 s; 50% symmetric; three contacts for 2,000
devices and one for 100; 60 devices; almost only phones; 5% and 15% loss; satellite phones with the usual backlog; payloads
of 0, 20 and 65,536 bytes; a burst of 5,000 posts; 670 returns within 5 s (the symmetric ones exempt, at up to 142 s); every
device killed at once; flapping laptops; a new four-way partition every 13 s; all laptops but the contacts killed; all
contacts and half of the rest killed; slow contacts; three quarters of the laptops' disks emptied; every NAT rebinding at once.

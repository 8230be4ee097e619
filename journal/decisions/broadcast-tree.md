# Which links carry the pushes

All figures are simulated (`baltic simulate`, seed 1), one run each, since a run is deterministic. Latencies are
p50 / p99 of `live_delivery_ms`. Other people changed the membership and the simulator during the session, so only
figures in one table or sentence compare.

## Problem

The Plumtree paper prunes a link on a duplicate and grafts one on a timeout, and it never ran two broadcasts at once.
Here 1,200 authors overlap all the time, phones must be leaves, and hubs need a budget.

## Options

`steady`, 1,000 devices, 100 s, `--tree-mode`:

| Rules | Latency, ms | Copies | Live IP bytes per payload byte | Grafts | Repair requests |
| --- | --- | --- | --- | --- | --- |
| Paper | 193 / 510 | 1.094 | 2.43 | 9,224 | 16,144 |
| Paper with hop optimization, threshold 7 | 161 / 461 | 1.104 | 2.49 | 33,644 | 17,346 |
| Rooted, by path-vector routing (chosen) | 115 / 172 | 1.012 | 1.76 | 174 | 2 |

The paper's rules never settle: two messages on one cycle prune different links, and the repair grafts the cycle back.
They also announce each message at once, which is part of their byte count. They stay behind `TreeMode`.

Not built: a tree per author (1,200 Zipf authors post too rarely to train theirs), and pruning after several duplicates.
The root could have been the membership's leader. The tree elects its own, so that a congested root can step down.

## Path hunting: my wrong guess

I expected a limit of 24 hops to make a dead root's routes vanish in about 2 s. With uneven delays one death cost 25 s
and 126,000 route frames among 200 laptops. It also pushed slow hubs into a lasting collapse, because the storm arrived
on a link that was nearly full. Grafts for one root's death among 100 laptops (`TreeStabilityTest`):

| Version | Grafts |
| --- | --- |
| First | 2,269 |
| A path may grow by at most one hop for 4 s (`PathLengthBound`) | 1,147 |
| Also graft only after the route has been stable for 300 ms | at most 500, the test's bound |

The second change also keeps the old tree in service during an election: with a few smaller changes to timeouts it took
p99 on `hubs` at 600 devices from 289 to 212 ms. Root sequence numbers, as in Babel, would need a flood to release a
starved subtree. The bound needs no frame.

## Announcements ride the heartbeat

The first version batched IHAVEs for 200 ms on laptops and 500 ms on phones: 13 frames a second for each device, each
with its own packet and acknowledgement. Sending them in the heartbeat's packet took live IP bytes per payload byte from
2.07 to 1.75 on `steady` at 1,000 devices. I had planned a backup parent with fast announcements to keep repairs quick.
It was not needed: several lazy peers tick at different phases, and p99 on `churn30` at 2,000 devices went from 469 to
393 ms over the same changes that fixed path hunting.

## Direct pushes to holders

An author pushes to three holders, and each push outside the tree costs up to two duplicates. That is nothing among 400
followers and a lot among 15. Routes give the tree distance, so a holder within three hops gets no direct push.

| Workload | Always push | Skip within three hops |
| --- | --- | --- |
| 60 devices: copies; save p50 / p99, ms | 1.232; 79 / 191 | 1.000; 98 / 208 |
| 1,000 devices | 1.014; 79 / 96 | 1.012; 79 / 134 |

Saving has slack (300 ms) and copies had none (1.15), so it is on.

## The push timeout

A fixed 250 ms repaired 60 KB messages that were still on their way: 1.68 copies among 100 devices. A fixed 2 s gave
1.23 copies, but p99 rose from 1.3 to 2.8 s. The timeout now grows by half whenever a requested message also arrives by
push, and shrinks by 2% with each timely push. Together with a longer timeout for large repairs, that gave 1.26 copies
at a p99 of 1.6 s.

## A hub on a link that is too slow

Two hubs with 50 channels (205 KB/s) dropped to 62 KB/s. Their queues filled, heartbeats were lost and links expired.

- **Congestion was never detected.** I compared each link's round trip with that link's minimum. Links that open during
  congestion never see an empty queue, and the minimum drifted up. The reference is now the device's own earlier lower
  quartile over all links.
- **The hubs recruited 1,817 replicas**, because their posts were not saved, and those fetched 7.4 million messages.
  With a budget for each device in large channels it is 14 replicas and 0.07 million.
- **Pull mode.** A saturated device drops its parents and requests at its own pace. Round trips gave the signal only 17 s
  after the slowdown, as lost packets yield no samples. The loss of many links gives it after about 5 s. Longest isolation:
  72 s without pull mode, 27 s on round trips, 21 s on link loss.
- **Failed: fewer peers for each channel** while saturated. Longest isolation 36.5 s with the limit and 38.5 s without,
  but save p99 was 5.1 s against 1.3 s. Removed; it is in commit 68e4ccc.
- **Failed: any queued byte as a sign of congestion.** The congestion windows were still large, so nothing queued.
- On real machines without spare CPU, one stall inflated every round trip, and children were shed for nothing. Shedding
  now needs six congested seconds in a row.

# The first simulated reports, as they were

All at 20,000 devices, seed 1, with a process start of 0.5 s. Pairs are p50 / p99. The last three workloads were
shortened to half their length, because the shared machine's load average was 40 to 180; that doubles the rate of the
overnight returns and halves each fault.

| Workload | Length | Excess, s | Live on healthy devices, ms | Save, ms | Longest isolation, s | Live IP bytes per payload byte | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `steady` | 600 s | 1.59 / 2.31 | 133 / 200 | 53 / 129 | 1.2 | 2.24 | 0 |
| `churn30` | 600 s | 1.58 / 3.06 | 135 / 230 | 79 / 209 | 2.8 | 2.24 | 0 |
| `overnight` | 300 s | 1.66 / 35.7 | 137 / 255 | 61 / 180 | 1.7 | 2.05 | 19 `incomplete_after_60_s` |
| `hubs` | 300 s | 1.61 / 2.47 | 132 / 246 | 57 / 179 | 195 | 4.21 | 8 `isolated_over_30_s`, 1 `half_done` |
| `faults` | 450 s | 1.56 / 26.9 | 145 / 18,743 | 79 / 7,078 | 8.7 | 2.12 | 0, with 3,564 `no_route` exemptions |

The builds differ: `steady` ran on 8eedeec, `churn30` on 5219683, and the others after the fixes to the root's death
and to flooded searches. `hubs` at 1,000 devices had been clean: there a hub follows 4 channels, not 50, and its slow link
still carries them.

## What they showed

- **`steady`.** Of 260 million frames, 88 million were IHAVEs, 84 million heartbeats, 48 million payloads and 13 million
  flooded channel searches. Each small frame costs 146 bytes of header and acknowledgement.
- **`overnight`.** Eight-hour phones behind cone NATs took 32 / 34 s, and behind symmetric ones 38 / 123 s. The 35 public
  followers of the three channels sent at line rate while the median public member sent 0.4 MB/s. A traced phone had
  four relayed links through such idle members, and sent them no request, because it had "enough" direct sources. With
  relays in use the slowest took 94 s and 16 violations remained at this doubled rate.
- **`hubs`.** Five hubs on 0.5 Mbit/s could not get their posts saved, and recruited 2,929 replicas, each of which fetched
  a whole channel: half of the fleet's catch-up bytes. A workload of 600 laptops and two hubs reproduced it in 48 s. After
  that fix two isolations of 35 s were left. The trace showed 240 links whose heartbeats alone took 53 of the link's 62
  KB/s; all expired together, and were rebuilt at about one a second.
- **Three contacts for 20,000 devices.** 5,100 joiners redialed every 1.3 s, each contact completed 1,316 handshakes a
  second with its whole uplink, and all 187,527 joins after `t` = 0 were refused. The same run reported six unticketed
  links, which were the auditor's: its ledger of 256 offers overflowed at 944 offers in 4 s.
- **90% and 95% failures at 10,000 nodes.** Islands of two knew a live contact, but probed only one contact a second out
  of 55, so they stayed isolated for 30 to over 44 s.

## Still open

At 20,000 devices the two slowed hubs behind symmetric NATs never get back. The 600-laptop workload with symmetric hubs
passes with 6 public members, and fails in the same way with 186. There the hub dials 14.5 contacts a second, and only 2.6
a second reach a join reply. Its own handshakes probably fill its 0.5 Mbit/s; no fix has been tried.

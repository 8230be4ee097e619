# The reference runs of release 0.1.0

Release 0.2 rewrites the protocol, the store and the transport at once, so a regression has no single commit to blame.
These runs fix what it is compared with. All are simulated, on commit `1ca26f4` with that commit's checker, one run each.

```sh
./baltic workload generate NAME --devices 2000 -o FILE && ./baltic simulate FILE --out DIR
./baltic experiment random-faults --count 2000
```

| Workload | Excess p50 / p99, s | Unfinished | Healthy live p50 / p99, ms | Save p50 / p99, ms | Longest isolation, s | Copies | Live IP bytes per payload byte | Exemptions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `steady` | 1.57 / 1.73 | 2 of 248 | 133 / 194 | 79 / 137 | 1.1 | 1.008 | 1.59 | 0 |
| `churn30` | 1.53 / 2.02 | 1 of 426 | 136 / 651 | 79 / 210 | 1.7 | 1.014 | 1.66 | 0 |
| `overnight` | 1.61 / 3.34 | 5 of 306 | 130 / 190 | 70 / 136 | 1.1 | 1.007 | 1.65 | 0 |
| `hubs` | 1.57 / 1.79 | 2 of 248 | 132 / 189 | 69 / 131 | 1.2 | 1.008 | 1.59 | 5 pauses |
| `faults` | 1.53 / 51.1 | 5 of 678 | 132 / 36,176 | 70 / 19,268 | 6.0 | 0.99 | 1.66 | 354 without a route, 34 pauses, 9 without a holder |
| `field`, reduced | 1.79 / 40.9 | 15 of 301 | 122 / 938 | 67 / 2,056 | 3.3 | 1.026 | 1.80 | 120 for the downlink |

No run has a violation. `faults` has 67 `premature_caught_up` warnings. Seeds 1 to 2,000 pass; 314313 and 321660 fail to
converge.

`field` is the file of the generator of `cba485c`, with `suspend` replaced by `silent`. Release 0.1.0 ignores `queue_ms`,
`nat_mapping_limit` and `udp_blocked`, so its network is easier: 100 ms queues, no policer and UDP everywhere. Its excess
p90 is 6.8 s, and its `catch_up_s` is 6.8 / 247 s. It does not compress, so these figures also stand for `--text`.

The first run of the full `field`, on `aa3e3f0` and before any tuning on it, was worse: excess 2.05 / 100 s (p90 10.7 s), 24
unfinished, 11 `incomplete_after_60_s` and 8 `lost`. The listed cases are six phones: three without UDP, two more with 2% loss at
under 3 Mbit/s, and one with eight hours of backlog behind a policer and a symmetric NAT.

## Simulated results

That
simulator imitated the transport instead of running it.

Every figure below is simulated, from one run, with a process start of 0.5 s. Pairs are p50 / p99. On a 200-device
`steady` run, the medians were within 8% of real processes and the p99 values within 18%, except for isolation (26%). The
simulator's tails are the shorter ones, because its process start does not vary.

### The five workloads at 20,000 devices

Commit `4f486ae`: `./baltic workload generate NAME --devices 20000 --seed 3 -o FILE`.

| Workload | Catch-up excess, s | Live on healthy devices, ms | Save, ms | Longest isolation, s | Violations | Exemptions |
| --- | --- | --- | --- | --- | --- | --- |
| `steady` | 1.52 / 2.16 | 136 / 208 | 55 / 135 | 1.2 | 0 | 0 |
| `churn30` | 1.52 / 3.06 | 139 / 317 | 79 / 208 | 2.7 | 0 | 0 |
| `overnight` | 1.56 / 4.33 | 136 / 214 | 63 / 147 | 1.3 | 0 | 0 |
| `hubs` | 1.54 / 2.21 | 131 / 204 | 54 / 243 | 1.3 | 0 | 5 pauses |
| `faults` | 1.52 / 53.7 | 148 / 36,200 | 79 / 20,600 | 9.8 | 0 | 3,655 without a route, 337 pauses, 172 without a holder for all or part of 60 s |

In `steady` a device receives 1.007 copies of each live payload, and 1.63 IP bytes per live payload byte. The run takes
46 CPU minutes. The tails of `faults` include its partition and its outage of all contacts, which last 60 s each.

- **Churn.** In the churn phase the excess p99 is 4.1 s and the live p99 is 881 ms. Over the run 4.8% of the offers are
  refused or time out, and the busiest broker forwards 26 offers in a second.
- **Overnight.** The slowest eight-hour phone takes 33.6 s behind a cone NAT and 40.5 s behind a symmetric one (transfer
  bound 28.9 s). The fleet sends 21,047 grafts in 660 s, against 18,138 in the 600 s of `steady`.
- **Hubs.** The most eager children of a device are 240, the largest budget. Five hubs drop to 0.5 Mbit/s and fall
  behind, but none is isolated for more than 1.3 s. The slowest save takes 67 s.
- **Turnover** (`./baltic experiment turnover --devices 5000`, commit `9fa8b40`). After ten turnovers of the phones the mean
  path is 2.98 hops and the clustering 0.056, against 2.97 and 0.073 at the start. The same links shuffled at random, with
  degrees, device kinds and shared channels kept, give 2.95 and 0.039. A random graph without those constraints has a
  clustering of 0.006.

### Fleet size

Commit `664207f`. No run has a violation or an exemption. The script is `baltic simulate` with a warm-up of 180 s, and also
measures the heap.

```sh
./baltic workload generate steady --devices N --duration-s 120 -o FILE
java -Xmx30g --add-opens java.base/java.util=ALL-UNNAMED --add-opens java.base/java.net=ALL-UNNAMED \
    -cp baltic-cli/target/baltic/lib/baltic.jar scripts/MeasureNodeHeap.java FILE 180 results
```

![Measures against fleet size](../../docs/reports/simulated-fleet-sizes.svg)

| Devices | 1,000 | 5,000 | 20,000 | 100,000 |
| --- | --- | --- | --- | --- |
| Channels | 4 | 13 | 50 | 500 |
| Catch-up excess, s | 1.57 / 1.73 | 1.55 / 1.83 | 1.52 / 2.11 | 1.73 / 3.03 |
| Live, ms | 118 / 175 | 133 / 209 | 137 / 215 | 124 / 208 |
| Median laptop receives / sends, KB/s | 20.1 / 35.6 | 19.8 / 44.3 | 19.5 / 48.9 | 18.9 / 42.5 |
| Its new links per minute | 0 | 0.5 | 0.5 | 1.0 |
| Completed offers per online device and minute | 0.22 | 0.39 | 0.49 | 0.78 |
| Mean degree | 12.7 | 16.8 | 19.6 | 21.5 |
| Median heap of a phone / laptop / public member, KB | 50 / 74 / 164 | 83 / 107 / 217 | 106 / 151 / 292 | 124 / 191 / 461 |

Traffic is flat. Handshakes, degree and heap grow about with the logarithm of the fleet size. The heap is that of the
protocol's objects, without the store, the transport and the JVM; the largest sample, a phone, has 1.4 MB.

With the default warm-up, the random walks that follow the fleet's cold start reach into the run, and the median laptop of
20,000 devices makes 2.0 new links a minute. The largest run has 2,000 posts/s, and takes 100 CPU minutes. Its slowest
return, behind a symmetric NAT, has an excess of 19 s.

### Public and symmetric shares

Commit `aa064a9`: `steady` at 20,000 devices for 120 s, with `--public-percent` and `--symmetric-percent`. A public member's
uplink is 2.5 MB/s.

| Public | Symmetric | Catch-up excess, s | Live, ms | Median public member sends, MB/s | Violations |
| --- | --- | --- | --- | --- | --- |
| 1% | 20% | 1.52 / 2.15 | 138 / 211 | 0.24 | 0 |
| 1% | 50% | 1.59 / 3.93 | 142 / 255 | 0.67 | 0 |
| 0.3% | 20% | 1.55 / 12.4 | 144 / 301 | 0.85 | 0 |
| 0.3% | 50% | 1.80 / 72.4 | 202 / 1,190 | 2.16 | 50 `incomplete_after_60_s`, 30 `lost` |
| Three contacts | 20% | 9.9 / 49.5 behind cone NATs | 138 / 65,800 | 2.51 | 25 `incomplete_after_60_s`, 749 `isolated_over_30_s` |

The third row's p99 is sensitive to the version: 17.7 s on `4f486ae`.
Every byte to a member behind a symmetric NAT crosses a public uplink. The promises hold with 67 such devices for each
public member, and fail with 167. There, `lost` counts sessions that were still fetching after 60 s when they or the run
ended. Three contacts cannot serve 20,000 devices: no return behind a symmetric NAT finishes. Promises 3 and 5 hold in every
row.

### The papers' experiments

Commit `9fa8b40`, with 10,000 nodes in one channel, on links without a bandwidth limit and with a round trip of 40 ms. 1% are contacts, and the
rest are behind cone NATs. The papers' figures, some of which are estimates from plots, are those of "HyParView" (DSN
2007) and "Epidemic Broadcast Trees" (SRDS 2007).

| Overlay | HyParView | Here |
| --- | --- | --- |
| Degree | 5 | 7.3 |
| Clustering | 0.00092 | 0.0077 |
| Mean path | 6.39 | 4.87 |
| Maximum hops to delivery | 9 | 7 on the paper's tree, 11 on the default one |

`./baltic experiment hyparview` kills a share of the nodes at once, and 20 survivors broadcast in the same instant. The
papers' nodes see a failure at once and count cycles. Here a lease expires after 5 s, and missed messages are fetched.

| Failed | HyParView, flooding | Plumtree, at once | Delivered after 1 s | 6 s | 10 s | 30 s | Healed after | Lost every link |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10% | 100% | 100% | 96.5% | 100% | 100% | 100% | never split | 0% |
| 30% | 100% | 100% | 63.1% | 100% | 100% | 100% | 3.5 s | 0.1% |
| 50% | 100% | 95% | 12.7% | 100% | 100% | 100% | 4.0 s | 1.6% |
| 70% | 100% | 0 to 30% | 0.5% | 93.0% | 100% | 100% | 8.8 s | 10.3% |
| 80% | 100% | 0% | 0.2% | 92.9% | 100% | 100% | 9.5 s | 22.7% |
| 90% | 99% | 0% | 0.2% | 48.9% | 97.0% | 100% | 16.3 s | 48.9% |
| 95% | 90% | | 0.3% | 7.8% | 65.4% | 100% | 19.3 s | 72.2% |

The papers heal in 1 to 2 cycles up to 70%, and in up to 4 at 90%. At 95%, 4 of the 100 contacts are left, and most of the
time goes into dialing the dead ones.

`./baltic experiment plumtree` measures redundancy (payloads sent / (nodes - 1) - 1) and the last delivery hop. Every
broadcast reaches every node. The paper did not run overlapping broadcasts; here they are 20 a second.

| Senders | Plumtree | With its optimization | `paper` mode | `paper_with_hop_optimization` | `rooted` (default) |
| --- | --- | --- | --- | --- | --- |
| One | 0; 10 hops | 0; 8 to 9 | 0; 7 | 0; 7 | 0; 11 |
| Rotating | 0; 50 to 77 | 0; 15 to 19 | 0.05; 24 | 0.02; 19 | 0; 10 |
| Overlapping | | | 0.11; 34 | 0.25; 23 | 0; 11 |

**What the broker rule costs.** Building the overlay takes 3.1 offers for each link that stays, where the papers dial
once, and it leaves eight times their clustering. A member that loses every link has no broker and needs a contact. With
`--kill-contacts`, failures of 30%, 50%, 70% and 80% leave 0.1%, 1.7%, 16% and 50% of the survivors outside the main
component, where HyParView's would dial their passive views.

## Real processes

### 20,000 devices on 1,000 machines

Commit `664207f`, one run, on virtual machines with one AMD EPYC core and 4 GiB, with the
[settings for one-core machines](../../docs/fleet.md#several-machines). Each has 20 devices, and each running device has its own process:
11,611 devices ran, about 7,000 were online at once, and they posted 200 messages/s. Besides the workload's own faults, 50
machines really lost power at `t` = 485 s, and their shards were restarted 20 s later. All 1,000 summaries came back, and no
process crashed.

```sh
bin/baltic workload generate phases --devices 20000 --seed 63 -o phases.gz
scripts/schedule_shard.py bin/baltic fleet run phases.gz --hosts hosts.txt --shard "$INDEX" --start-at "$START" \
    --warm-up-s 100 --mtu 60000 --data "$DATA_DIRECTORY" --record /var/tmp/record --out results
bin/baltic fleet report results-*/ --out merged
```

**Promise 2 was missed by 4 of 5,927 returns** (5 `incomplete_after_60_s`). Each was on a machine whose core was saturated
for most of its 60 s: one eight-hour phone, two phones in the churn minute that shared the core with a contact, and one on a
machine that was restarting all its devices. The other four promises held in 143,667 saved posts and 58 million live
deliveries. [The merged report](phases-20000-devices-1000-machines.json) counts 2,188 exemptions without a route, and
24 without a holder for all or part of 60 s.

| Phase | Machines busy: median, busiest | `catch_up_excess_s` p50 / p99 | Healthy `live_delivery_ms` p50 / p99 | `save_ms` p99 | Longest `isolation_s` |
| --- | --- | --- | --- | --- | --- |
| Steady, with eight-hour returns | 48%, 87% | 4.2 / 15.7 | 193 / 479 | 389 | 11.1 |
| 30% churn | 62%, 94% | 6.0 / 21.6 | 240 / 1,884 | 3,064 | 16.4 |
| Power loss | 48%, 90% | 5.2 / 33.3 | 190 / 1,204 | 2,998 | 26.8 |
| Partition | 50%, 86% | 27.4 / 56.9 | 184 / 2,703 | 5,308 | 8.0 |
| Recovery | 48%, 92% | 4.1 / 12.3 | 209 / 1,638 | 508 | 7.2 |

A device received 1.009 copies of each live payload, and 1.73 IP bytes per live payload byte. The 320 eight-hour returns took
at most 49.4 s behind a cone NAT and 65.6 s behind a symmetric one. The median phone took 3.3% of a core and 96 MiB, a laptop
4.8%, and a contact 10.2%. Measured from outside the machines in the first two phases, memory use was at most 54%.

The partition's returns wait for messages from the other side. Otherwise the catch-up, save and churn targets are missed here
because about nine processes share each core with the test network's tunnel (11%). The simulator, which has no CPU contention,
gives 1.6 / 5.0 s and 139 / 222 ms for the first phase of the same file. Of the median return's 2.6 s more, 0.8 s is process
start. The test network adds 2 ms to a round trip, and can delay the first packet to a new peer.

#### Smaller steps

[A plot](real-fleet-sizes.html) shows the measures of the `phases` runs against fleet size.

| Run | Commit | Result |
| --- | --- | --- |
| One 32-core machine, at least 2,087 nodes online: `steady`, 6,300 devices, 90 s, seeds 73 to 75, `--nodes-per-process 600`, stores in memory (tmpfs) | f2931fe | No violation. Excess p99 1.5 to 2.0 s without a JVM's start, live p99 251 to 293 ms. |
| The same with the stores on its one disk, 120 s, seed 72 | 9fa8b40 | No violation, but the disk is saturated: excess p99 9.1 s, live p99 6,128 ms. |
| 10 one-core machines, 150 posts/s; all lose power three times, and each time an author loses its disk | f71947c | No violation in 14,083 saved posts. |
| 10 one-core, 4 GiB machines, 200 devices, `phases` (seed 62); one machine really loses power | 664207f | No violation. Excess 2.8 / 35.8 s. |
| 100 such machines, 2,000 devices (seed 61), without the priority for new processes | 16c517a | No violation. Excess 5.2 / 43.0 s. [Report](phases-2000-devices-100-machines.json). |
| 300 such machines, 6,000 devices (seed 64), also without it | 041a877 | **One isolation of 31.9 s**, of a process that started on a saturated core. Excess 5.5 / 40.1 s. |

### Loopback catch-up beside other systems

```sh
./baltic bench catch-up --messages 115200 --authors 1200 --runs 3    # also with --messages 12000, and with --warm
```

A source process serves 1,024-byte messages to a new receiver process with an empty store. The time runs from connect
to the final sync, and the reopened store is then verified. All systems ran in three alternating rounds on the same 8
cores of a nearly idle 32-core AMD EPYC virtual machine. Ours is commit `4f486ae`. Cells are seconds: the median and the range
of the three runs. RSS is that of a new process at 115,200.

| System | 115,200 messages | 12,000 messages | 115,200, warm process | 12,000, warm process | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- |
| Baltic Relay | 1.31 (1.14–1.45) | 0.41 (0.40–0.42) | 0.98 (0.85–1.02) | 0.18 (0.15–0.18) | 85 |
| Its baseline, `4e51cdf` | 1.68 (1.60–1.74) | 0.61 (0.42–0.61) | 1.11 (0.99–1.19) | 0.20 (0.16–0.20) | 80 |
| Scuttlebutt (Buttwoo) | 14.9 (13.4–15.0) | 1.61 (1.49–1.72) | | | 1,416 |
| Hypercore | 17.9 (17.3–19.4) | 2.77 (2.67–3.22) | | | 826 |
| NATS JetStream, a server without cryptography | 0.80 (0.67–0.82) | 0.16 (0.12–0.18) | | | 92 |

That is 11.4 and 3.9 times the fastest peer-to-peer system. A warm process takes 1.23 times
NATS's median and 1.46 times its fastest run, and 1.8 times the roofline of 0.55 s. Scuttlebutt
and NATS have been measured 1.4 to 1.7 times faster on other days. The bottleneck is QUIC's work for each of about 95,000
packets, and the source's one random read for each message.

### Live broadcast beside GossipSub

100 processes on 7 cores of such a machine, with the other cores busy, 4 messages/s of 1,024 bytes, no link delay, two alternating
runs each. Ours is `./baltic fleet run` with 100 laptops in one channel, 97 of them behind cone NATs, at commit `66210af`.

| System | Copies for each delivery | IP bytes for each payload byte | Latency p50, ms | Latency p99, ms |
| --- | --- | --- | --- | --- |
| Baltic Relay | 1.02, 1.03 | 1.65, 1.66 | 28, 29 | 87, 88 |
| js-libp2p GossipSub | 7.40, 7.48 | 18.7, 18.8 | 24, 24 | 66, 67 |

GossipSub has the lower latency. It stores nothing, and its figure leaves out a warm-up; ours includes cold JVMs and two
disk syncs.

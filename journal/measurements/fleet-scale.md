# From 10 to 1,000 one-core machines

## Problem

The target is 20 devices on each one-core, 4 GiB machine, with one process for each running device. About 7 are online
at once. Memory was never the limit (at most 52%). CPU was.

All figures are from real processes on cloud virtual machines (AMD EPYC, JDK 17). Their speed differs by up to a factor
of two, their packets pass a user-space tunnel on the same core, at an MTU of 1,500, and each row is a single run.

## 10 machines: saturation

`phases`, 200 devices, 300 s, commit 6ed8379, with real power loss of one machine and later of all.

The machines were 30% busy before the first post, and 96% (median) after it. A laptop took 10% of a core, a contact 12%
and a phone 8%; the tunnel took 9% and the hypervisor stole 10%. A new JVM needed 1.6 s of CPU and got an eighth of a
core, so process start took 15.7 s (p50). The checker reported 105 violations. Those that I read were all devices that
were still starting or catching up. Three machines also logged an empty datagram, which stopped a node's uplink.

I expected the protocol logic, signatures or syncs to dominate. A profile of 20 nodes showed otherwise: 78% of the time
was the event loop, of which the protocol's frame handling was 4 points. The rest was a flat cost for each packet and
each of a node's 350 wake-ups per second, with cold caches, because every process has its own compiled code.

## What helped

`steady`, 100 devices on five machines, 70 s. Variants ran at the same time on different machines.

| Variant | Nodes' CPU time (s) | The same machines by default, or the default beside it | Verdict |
| --- | --- | --- | --- |
| `CompileThresholdScaling=0.05` | 247 | 264 | Small gain; the node's options now lower the thresholds |
| `SCHED_BATCH` | 259 | 278 | Within the noise: the default itself gave 260 and 289 on one group |
| Timer slack of 3 ms | 252 | 242 | No gain |
| Transparent huge pages | 258 | 277 | Within the noise |
| JDK 25 | 247 | 252 to 266 | Within the noise |
| All 20 devices in one process | machines 47% to 76% busy | 58% to 93% busy | Excess 2 s instead of 11 to 25 s, but it is not the specified test |

No setting of the machine was worth keeping. The gains came from the product: class-data sharing, announcements sent
with the heartbeat, reused read buffers, and one timer for both emulated link delays.

A wrong turn: right after the last three changes landed, the 70 s test looked *worse* (65% to 100% busy). I had started
160 busy cores in the same cluster, the warm-up had been cut short by a late start, and 70 s is mostly compilation. The
same build over 170 s was 32% to 74% busy from 90 s on. That bad run was still useful: starved receivers declared their
sources overdue and fetched 285,000 messages where 110,000 were missing.

Dealing devices by class had left machines with 5 to 10 processes at the same moment. `ShardBalancer` now evens out an
estimate of the load in each of 24 periods. Its weights (phone 2, laptop 3, contact and return 6) are rough, and I did
not measure its gain alone.

## A wedge that only overload showed

The first runs of the five workloads on 300 processes each used too few cores (54% to 86% busy). In three of them, four
processes stopped answering while their native memory grew to 8 to 15 GB. The report pointed at them through
`max_process_rss_kb`, and the trace showed one stopping inside a burst of closes. Two attempts to reproduce it by
starving a local fleet, and one with random pauses, failed. The transport's own test then found it: closing an
unconfirmed QUIC connection with an overdue probe timer sent acknowledgements forever.

## 100 machines

`phases`, 2,000 devices, 720 s, commit 63cd22b. In addition to the workload's scheduled kills, five machines really lost
power at `t` = 485 s for 20 s, and their shards resumed. All 100 summaries came back, the largest with 19 KB.

| Phase | Machines busy (mean) | `catch_up_excess_s` p50 / p99 | Healthy `live_delivery_ms` p50 / p99 | Longest `isolation_s` |
| --- | --- | --- | --- | --- |
| Steady, with eight-hour returns | 50% to 59% | 9.1 / 102.8 | 186 / 602 | 11.8 |
| 30% churn | 53% to 77% | 10.1 / 46.1 | 215 / 922 | 24.9 |
| Power loss | 53% to 57% | 8.6 / 40.1 | 185 / 528 | 24.5 |
| Partition | 64% to 70% | 28.8 / 55.8 | 233 / 4,293 | 20.5 |
| Recovery | 52% to 53% | 9.3 / 25.4 | 205 / 2,245 | 9.2 |

The busiest machine averaged 76%. Nothing was lost, reordered, duplicated or corrupt, and nobody was isolated for 30 s.
**Promise 2 was missed**: 21 `incomplete_after_60_s`, which is 7 of the 16 phones that fetch 355 MB, in three channels
each. They took up to 134 s. A repeat of the first 280 s on commit 3e494f3, after the repeated fetches were fixed, left
the count at 21.

The cause is the shared core. During such a return the machine is saturated: the phone's event loop takes 27%, crypto
threads 10%, disk threads 9% and the tunnel 13%, and the other nodes take most of the rest. The median return shows the
same: process start takes 2.1 to 2.7 s, against 0.56 s on half-idle eight-core machines, and the transfer exceeds its
bound by 4.4 to 6.5 s, against 0.7 s. The test network's own round trip is 2 ms. To pass on this hardware, a return has
to cost about half the CPU time per byte, or live traffic has to leave more of the core.

## Making 10 and 100 machines clean

A profile on the machines themselves was flat (transport-cpu.md), so no single fix existed. An idle machine spent 30 points
in event loops, 12 in the tunnel, 5 in disk threads and 2 in the hypervisor's memory scanner. A returning process gets only
what the others leave, and on the slower machines that was 15%.

| Change | Its own gain | Where |
| --- | --- | --- |
| No timer at the sender's emulated uplink | A sixth of a source's CPU time | link-emulation.md |
| Longer acknowledgement delay in a sustained download | A third of a source's, a fifth of the receiver's | transport-cpu.md |
| Heartbeats every 2 s | 30% of a laptop's packets, simulated | joining-and-walks.md |
| Fewer syncs and hand-offs | Half of the disk threads' time | node-cpu.md |
| The balancer weighs a return by its backlog and duration | Below | |
| Bursts in one datagram | 4 points of CPU | link-emulation.md |
| Batch scheduling with 8 ms slices | Below | |
| Observations in batches of 100 ms, not 10 | About 1 point; not measured alone | |

**Placement was the largest lever for eight-hour phones, and it is the testbed's, not the product's.** Two of them on ten
machines took 72 s and over 80 s. My first weights counted a return for two periods of 5 s, so the balancer put two more
returns beside one, which then took 67 s while the other took 41 s. With a duration in proportion to the backlog, the
slowest took 35 and 38 s in two runs. The price is more online devices on the other machines. A contact's weight went from
6 to 14, since both of the slowest churn returns of a 100-machine run shared a core with one.

**Scheduling.** Under saturation a process needed 10 s for 0.65 s of start-up work. The churn minute, 800 devices on the
same 40 machines, one run each:

| Policy | Machines busy | Process start p50 / max | Excess p50 / max | Healthy live p99 |
| --- | --- | --- | --- | --- |
| Default | 63% | 1.6 / 10.2 s | 5.2 / 31.1 s | 1,237 ms |
| `SCHED_BATCH`, 8 ms slices | 60% | 1.3 / 6.4 s | 4.4 / 16.5 s | 1,049 ms |
| `SCHED_BATCH`, 24 ms slices | 61% | 1.5 / 7.5 s | 4.2 / 26.1 s | 983 ms |

I had dismissed `SCHED_BATCH` above because I compared CPU time; its gain is in the tail. The two batch rows show how noisy
a maximum is. Transparent huge pages again gained nothing.

The 100-machine run on d61c94b had one violation: 3 messages from across the partition, with a deadline 3.9 s after the
heal. On 16c517a, with the same workload, that phone still finished 0.9 s after its 60 s. It is now a counted
`partly_reachable_holder`, so that last violation went by a change of the checker (second-readings.md), not of the product.

## 300 machines

Above 256 machines this test network delays the first packet to a new peer, so I rehearsed there, on d75c466 and before
the last two scheduling and datagram changes. To save budget I compressed `phases` into 400 s, which also put the 30% churn
into 33 s. The delay did no harm: the steady phase's median return was as fast as on 100 machines. The churn saturated
half of the machines for 40 s, and the overlay amplified it, with nine times the failed punches and relays per device.
The checker counted 40 `incomplete_after_60_s`, 3 `lost` (one session that was killed while still fetching) and 6
isolations of 30.5 to 34.3 s, all of which began as the machines that had lost power restarted. The membership now does
less while its handshakes are slow; that is measured only in simulation.

I released the machines before I saw that shard 0's output had not been collected: its copy of the workload exceeded the
share of each machine in one collection. The figures come from a merge with an empty stand-in for that shard, whose 474
`half_done` I discount because those that I read were links open from the start to a few devices, as a missing shard
would cause. They are a diagnosis, not a result.

Repeated uncompressed (041a877, seed 64, batch scheduling), 300 machines had one violation: an isolation of 31.9 s. That
process started on a machine that was 87% busy before the churn (the median was 47%), with five laptops and a hypervisor that
took a tenth of the core. Its first link came after 30.2 s.

## Priority for new processes

On a saturated core a starting JVM gets the share of one process in nine, although it needs ten times the CPU of the others for
a few seconds. My first guess was that the test network's tunnel starved. It already ran at a higher priority, and a run with
the nodes at nice 10 was like one without.

To make the tail measurable on few machines, I compressed the churn into 18 s and let a real-time loop take 20% of every core.
`churn30`, 400 devices on 20 machines, 40 returns in the churn phase. The variants ran at the same time and changed machines
between the two rounds. "Old" means running for over 30 s.

| Variant | Slowest process start | Slowest excess | Longest isolation | Healthy live p50 |
| --- | --- | --- | --- | --- |
| Batch scheduling alone | 11.9, 13.2 s | 49.6, 41.5 s | 20.3, 20.4 s | 481, 490 ms |
| Old processes at nice 5 | 6.2, 6.6 s | 21.1, 28.0 s | 10.5, 10.3 s | 733, 1,020 ms |
| Old processes at nice 9 | 6.0 s | 24.0 s | 9.5 s | 1,384 ms |
| New ones with preempting 2 ms slices, old ones at nice 3 | 12.6 s | 48.5 s | 17.2 s | 782 ms |

Nice 5 became `scripts/schedule_shard.py`. It is a setting of the testbed and no gain of the product: it moves delay from
returns to live traffic. With the cheaper process start and the fewer handshakes of 664207f, the same test gave 25.2 and 26.2 s,
so it cannot show their gain.

## 1,000 machines

The figures are in docs/performance.md. The same file was first simulated on the same commit, without a violation, and one shard
was restarted alone to time its resumption (7 s). Later commits were left out, because they had had neither check.

| Minute | Step |
| --- | --- |
| 0 to 11 | The machines start. |
| 11 to 13 | The build and the workload are copied. |
| 13 to 15 | `--prepare-only`, with up to 633 MB of disk for a shard of this workload. |
| 15 to 17 | Warm-up. |
| 17 to 29 | The run. |
| 29 to 32 | Each shard's output is collected as one archive without the workload (at most 30 KB), and checked before the release. |

That cost 517 core-hours, which left too little for a repeat. The four late returns:

| Device | Backlog | Its machine | Caught up after |
| --- | --- | --- | --- |
| d19299, symmetric NAT, eight hours | 355 MB | 100% busy for the 60 s | 65.6 s |
| d11350 | 59 MB, in the churn minute | 100% busy, with a contact | 66.1 s |
| d5194, symmetric NAT | 64 MB, in the churn minute | 100% busy for about half of the 60 s and over 60% for the rest, with a contact | 65.6 s |
| d6507 | Back as its shard restarted | 100% busy, all devices starting at once | Over 60 s |

I did not trace them, since the records stayed on the machines, so slow sources may have added to d5194's time. The last three
follow the busiest channel, whose backlog is the largest. A process loses its priority after 30 s, in the middle of such a
return; ending the priority when the node has caught up is the next thing to try, but the wrapper cannot see that.

Also seen and not explained: the largest degree rose from 120 to 204 after the churn and did not fall again by the end, and
clustering rose from 0.025 to 0.07.

## Release 0.2 on one-core machines

On 25 machines with 500 devices (c892a6a, the first 295 s) the collapse of d823aec was gone: no refusal, no violation, and 14 times fewer
heads. The excess was still 5.5 / 36.9 s, because everything costs more CPU time than in 0.1.0: a laptop 4.9% of a core against 4.2, a
phone 3.1 against 2.5, and a return about 4.4 s against 3.5. The profile is flat. Disk threads have 61 s against 31, the compiler 32
against 21, and the rest is wake-ups and system calls, each of which costs 30 to 100 µs with cold caches.

On 100 machines, c1ba19a had a steady excess of 6.1 / 38.3 s and 11 violations, most of them from [one alarm](../decisions/alarm-overflow.md).
Release 0.1.0 had 3.8 / 20.1 s and none. Their process starts are equal; the median transfer ends 4.3 s after its bound against 1.2 s.
Handshake timeouts rose from 261 to 2,534, and relays from 238 to 2,929. Punching costs CPU time that these machines lack, so it is the
first thing that I would measure alone. docs/performance.md has the run after the alarm's fix.

### Why the transfer is late there

Per-thread `schedstat` of every process, in a fleet of 160 devices on eight saturated cores, gives a return's first 25 s in ms of CPU time:

| | Protocol thread | Compiler | Disk | Verification | Collector | The protocol thread's wait for a core |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 (two machines) | 1,849; 1,779 | 847; 824 | 344; 341 | 372; 391 | 204; 212 | 5,712; 5,592 |
| 92a79b2 | 2,250 | 1,392 | 484 | 344 | 387 | 10,510 |
| 68f3885d | 2,190 | 1,202 | 441 | 338 | 256 | 9,576 |

A return gets the half of a core that its neighbors leave, so 5 s of CPU time take 10 s against a bound of 5.3 s, and 3.8 s take 7.6. That
is the whole difference in the median, and no controller is needed to explain it. Punching was a wrong guess: it has 0.35% of the fleet's
time. The testbed also makes some devices read the device stream, which 0.1.0 lacks; that is in the fleet's total, and I did not separate it.

On 100 machines, 278c67cf had a steady excess of 5.5 / 28.4 s against 4.0 / 14.4 s, with 2% more CPU time in all. Its one late return was a
symmetric phone that came back during the partition, had its first link after 38 s, and finished after 67 s. Live traffic became
[worse](../decisions/stalls-as-congestion.md).

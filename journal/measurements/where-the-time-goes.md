# Where the time of a return goes

## The questions

1. At full size: how far is a return from its limit, does it compute or wait, and why are the last ones last?
2. A mass return is the traffic that the product handles worst, and had only been simulated, without CPU time. What limits `morning` on separate machines as the
   devices on each core double? One host cannot run more than a few hundred such devices. 100 machines also rehearsed the sampler.
3. Does the brief's fleet of 20,000 devices keep its promises as real processes, and does the tail shrink when two cores share one run queue, as the first table predicts?

## Method

`sample_machine.py` runs beside each shard, at real-time priority and with 1% of the core. About 2.5 times a second it reads the state and CPU time of every thread
of each new node process. `tabulate_returns.py` joins that with `returns.csv`. A process is *computing* for its CPU time, *waiting for the core* for the rest of the
time in which a thread is runnable, *on disk* while a thread is in uninterruptible sleep and none is runnable, and otherwise *waiting for the network*.

**The limit** of a return is the time in which its downlink carries its backlog, with headers, loss and live traffic (`floor_s`), plus 0.30 s for a JVM's start and three
round trips of 70 ms. The least CPU time of a one-hour return, 0.4 s for decryption, hashing and writing, overlaps with that. Sources' uplinks do not bind: they were 4% used,
and the public ones 13%. The limit ignores faults, so a return in the partition cannot reach it.

## The table: 10,000 devices on 500 one-core machines

**1,000 machines were not available; 500 were the most.** This is `phases` with 10,000 devices, seed 63, on 500 one-core virtual machines, at the brief's 20 devices for each core.
Real processes, one run, without CPU priorities; 25 machines lost power from t = 493 to 513 s. The code is 5995b454 with an early form of [the rule for sites](../bugs/network/site-return-claims-caught-up.md),
which this workload does not reach. The machines' speeds differ by a factor of two, and their packets pass a user-space tunnel on the same core.

| Returns that began in the phase | Steady | Churn | Power loss | Partition | Recovery | All |
| --- | --- | --- | --- | --- | --- | --- |
| Finished, with a new process | 806 | 1,256 | 580 | 113 | 150 | 2,905 of 2,996 |
| **Caught up: 50% / 90% / last, s** | **12.5 / 34.1 / 60** | 12.3 / 23.3 / 326 | 12.6 / 53.0 / 216 | 37.0 / 59.9 / 109 | 14.9 / 22.5 / 35 | 12.9 / 36.2 / 326 |
| **Limit: 50% / 90% / last, s** | **7.1 / 20.9 / 31** | 4.3 / 7.7 / 13 | 0.6 / 8.1 / 13 | 6.3 / 10.0 / 13 | 6.3 / 9.3 / 13 | 5.3 / 10.0 / 31 |
| **Time / own limit: 50% / 90% / 99%** | **1.5 / 2.3 / 4.9** | 2.8 / 8.1 / 30 | 5.6 / 92 / 127 | 5.3 / 10 / 12 | 2.2 / 3.4 / 4.6 | 2.3 / 11 / 106 |
| Process started: 50% / 90% / last, s | 1.2 / 1.9 / 11 | 1.8 / 3.9 / 33 | 1.6 / 11.1 / 29 | 1.6 / 3.6 / 13 | 1.7 / 3.2 / 7 | 1.5 / 4.9 / 33 |
| First link | 1.6 / 2.5 / 18 | 2.3 / 5.0 / 58 | 2.1 / 14.4 / 62 | 2.2 / 6.7 / 42 | 2.3 / 4.0 / 7 | 2.0 / 6.6 / 62 |
| First message | 2.5 / 3.8 / 25 | 3.7 / 7.8 / 91 | 3.4 / 26.7 / 109 | 3.7 / 10.1 / 48 | 3.6 / 6.3 / 12 | 3.2 / 10.4 / 109 |
| Slowest 1% caught up after, s | 47 | 80 | 79 | 74 | 31 | 69 |
| The first 90%, mean s: computing | 6.5 | 4.7 | 4.0 | 6.7 | 5.8 | 5.4 (39%) |
| Waiting for the core | 7.1 | 7.0 | 11.9 | 12.8 | 7.9 | 7.7 (56%) |
| On disk | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| Waiting for the network | 1.0 | 0.4 | 0.4 | 15.4 | 0.6 | 0.7 (5%) |
| The last 1%, mean s: computing; waiting for the core; for the network | 15; 36; 0 | 12; 137; 0 | 8; 114; 1 | 15; 56; 20 | 9; 22; 0 | 10; 105; 2 |
| A live message on healthy devices, p50 / p99, ms | 188 / 537 | 228 / 1,589 | 195 / 14,811 | 204 / 3,654 | 238 / 4,047 | 204 / 1,851 |
| A save, p50 / p99, ms | 93 / 471 | 113 / 3,310 | 95 / 14,156 | 113 / 4,178 | 105 / 2,212 | 99 / 2,089 |

The groups are ranked by the time beyond the limit. Only a process's first 120 s are sampled, so the last 1% computed somewhat more than shown.

**The machines were busy; they hardly waited for one another or for the disk.** Of the 5.4 s of computing, the protocol thread has 2.3, the JIT compiler 1.4, the disk threads 0.5, verification 0.4,
the start and the application 0.4, and the collector 0.3. While such a return ran, its core spent 39% on it, 25% on the other nodes, 18% on sending and receiving outside the nodes
(the tunnel and the kernel, with the runner), and 7% in the hypervisor; 10% was idle. The median machine was idle for 67% of the steady phase and 49% of the churn: the capacity exists, on other machines.

### Why the last ones were last

71 returns took over 60 s. The run has 233 violations: 161 `incomplete_after_60_s`, 38 `lost`, 18 isolations and 16 `half_done`. The checker counts `lost` for a session that ends while it still lacks
a reachable message, and the ten listed examples are all of that kind. There is no wrong order, gap, duplicate, corrupt message, false `caughtUp` or crash. The slightly earlier
39b34fda has no violation in a simulation of 20,000 devices, which charges no CPU time.

| Cause | Late returns | Evidence |
| --- | --- | --- |
| **A fault:** the machine lost power, and 9 to 11 JVMs start on one core at once | 34 of 281 | Each needs about 5 s of CPU time even for 0.3 MB: 2.1 s for the compiler, 1.9 s for the protocol and 0.7 s for the start. Ten of them need 50 s, and the partition begins then. |
| **More work:** the machine had hosted a contact that was killed | 14 of 98 | Every member redials a dead configured contact. One such machine got 409,147 datagrams for a closed port, 1,000 a second, and its kernel, tunnel and hypervisor took 47 to 67% of the core. Four such machines have all ten listed `lost` and `half_done`, and eight of the ten listed isolations. |
| **A slower or fuller machine** in the churn | 15 of 1,277 | The five with two or more ran a fixed loop in 0.17 to 0.22 s, against a median of 0.18, with 8 to 11 processes. |
| **Waiting for others:** the partition | 7 of 128 | The holders were beyond it for up to 60 s. |
| Eight hours of backlog, in the steady phase | 1 of 806 | 356 MB in 60.05 s. |

The second cause is partly the testbed's: a real dead contact has no 19 other devices on its core. The fleet now drops those packets after the sender's uplink, as it did for a silent contact.
**That is no gain of the product,** which still sends a dead contact about 0.3 packets a second for each online member.
Starved authors also recruited 233 replicas, against none in simulation; the run fetched 9% more messages.

## The brief's fleet: 20,000 devices on 500 two-core machines

A second request for 1,000 machines, half an hour later, was refused too. This run has the file of 0.1.0's run (seed 63) and as many cores, but 40 devices on each of 500 machines. **It does not replace the run on 1,000 one-core
machines:** a return can use a second core, and fewer packets cross between machines. Real processes at da56ccb1, one run, with the testbed's change for killed contacts; 25 machines lost power from t = 487 to 507 s.
With two cores, a process can compute on both at once, which understates its wait for a core.

| Returns that began in the phase | Steady | Churn | Power loss | Partition | Recovery | All |
| --- | --- | --- | --- | --- | --- | --- |
| Finished, with a new process | 1,591 | 2,444 | 1,141 | 225 | 327 | 5,728 of 5,905 |
| **Caught up: 50% / 90% / last, s** | **10.1 / 32.7 / 123** | 8.6 / 20.4 / 362 | 9.8 / 34.7 / 99 | 34.9 / 57.6 / 80 | 9.1 / 15.4 / 44 | 9.4 / 31.7 / 362 |
| **Limit: 50% / 90% / last, s** | **6.9 / 20.9 / 31** | 4.3 / 7.8 / 15 | 0.6 / 7.4 / 19 | 6.2 / 9.5 / 15 | 6.0 / 9.2 / 18 | 5.2 / 10.4 / 31 |
| **Time / own limit: 50% / 90% / 99%** | **1.3 / 1.9 / 5.1** | 2.0 / 6.1 / 25 | 3.5 / 60 / 129 | 5.1 / 11 / 12 | 1.4 / 2.4 / 5.5 | 1.7 / 8.9 / 74 |
| Process started: 50% / 90% / last, s | 0.8 / 1.7 / 15 | 1.1 / 3.9 / 21 | 1.1 / 9.3 / 16 | 0.8 / 2.6 / 20 | 0.9 / 2.1 / 10 | 1.0 / 4.6 / 21 |
| First link | 1.1 / 2.2 / 18 | 1.5 / 4.8 / 28 | 1.6 / 12.2 / 31 | 1.4 / 4.0 / 52 | 1.2 / 2.8 / 13 | 1.3 / 6.1 / 52 |
| First message | 1.7 / 3.4 / 30 | 2.3 / 7.1 / 67 | 2.3 / 19.7 / 54 | 2.0 / 5.8 / 55 | 1.8 / 4.2 / 20 | 2.0 / 9.0 / 67 |
| Slowest 1% caught up after, s | 49 | 82 | 70 | 65 | 28 | 68 |
| The first 90%, mean s: computing | 7.3 | 4.6 | 3.9 | 7.1 | 5.6 | 5.6 (51%) |
| Waiting for a core | 3.2 | 3.2 | 7.2 | 6.6 | 2.1 | 3.8 (35%) |
| On disk | 0.1 | 0.0 | 0.0 | 0.2 | 0.1 | 0.1 (1%) |
| Waiting for the network | 2.2 | 0.9 | 0.7 | 18.6 | 1.5 | 1.4 (13%) |
| The last 1%, mean s: computing; waiting for a core; for the network | 20; 46; 1 | 17; 118; 0 | 8; 73; 0 | 13; 30; 27 | 12; 24; 0 | 14; 88; 1 |
| A live message on healthy devices, p50 / p99, ms | 205 / 741 | 232 / 1,663 | 217 / 8,782 | 216 / 3,998 | 228 / 1,819 | 216 / 1,532 |
| A save, p50 / p99, ms | 99 / 631 | 116 / 2,408 | 106 / 10,551 | 127 / 4,915 | 106 / 1,171 | 106 / 1,761 |

**It has 239 violations:** 202 `incomplete_after_60_s`, 22 `lost`, 8 isolations and 7 `half_done`. Again there is no wrong order, gap, duplicate, corrupt message, false `caughtUp` or crash, and the ten listed `lost`
are sessions that ended while they were still fetching. The nodes took 256,234 s of CPU time; 0.1.0 took 256,091 s for the same file.

My prediction was half right. The shared run queue halved the median's delay, from 6.2 to 3.1 s, and left the tail as it was, because these machines lost more time to their hypervisor. The 94 returns that took over 60 s:

| Their machine | Machines | Late returns |
| --- | --- | --- |
| **Slower:** the hypervisor took at least 20% of the run, and on the worst ones 27 to 53% of each phase | 59 | 38 of 616 (6.2%) |
| It took 10 to 20% | 101 | 9 of 1,066 (0.8%) |
| It took less | 315 | 15 of 3,377 (0.4%) |
| **A fault:** it lost power. 15 are on one machine, of which the hypervisor took 19% | 25 | 21 of 567 (3.7%) |
| **Waiting for others:** any machine, from t = 545 s to the partition's end | | 11 of 279 (3.9%) |

Three machines have all the listed `lost` and `half_done`, and seven of the eight isolations. One of them was saturated from the churn to the end, and a return there was unfinished after 413 s. I did not separate how much of that
load was the product's own retries. The machines of killed contacts no longer stand out (7 of 276 returns were late).

The runs cost 213 and 406 core-hours, and the four of `morning` 67.

## Pushing further: a mass return

`morning`, seed 611, on 100 one-core machines; real processes, one run each, on 39b34fda. A site's phones must share a machine, so up to 15 JVMs run on one core, each 133 MB behind.

| | 1,000 devices | 2,000 devices |
| --- | --- | --- |
| Returns; unfinished after 300 s | 300; 56 | 600; 309 |
| The finished ones: caught up, 50% / 90%; limit, s | 106 / 204; 23 / 93 | 161 / 237; 22 / 96 |
| Their first 90%: share of the time that is runnable; on disk | 75%; 0% | 88%; 0% |
| Their machines: nodes; kernel, tunnel and runner; hypervisor; idle | 56%; 16%; 10%; 18% | 64%; 21%; 11%; 3% |
| `incomplete_after_60_s`; `lost`; isolations | 197; 57; 25 | 624; 485; 153 |
| **`false_caught_up`** | **48** | **179** |

This is far beyond the capacity: a return needs over 14 s of CPU time, and a site's core has ten of them. It found a wrong answer that no simulation had shown, since
the simulator charges no CPU time: [starved phones at one site vouched for one another](../bugs/network/site-return-claims-caught-up.md).
With that fixed, the run with 1,000 devices has no false claim, and is as late as before.

## What stands in the way

On one core the steady phase takes 1.5 times its limit at the median, and 2.3 times at 90%. The faults are not, because a return's CPU time is 13 times its floor and has a fixed part of 4 to 5 s.

- **The JIT compiler** is a quarter of a return, and 40% of a short one. [Every threshold](../decisions/data-path-cpu.md) from 8 to 1,000 calls was tried; higher ones only move the time to the interpreter.
  It takes ahead-of-time compilation, which Java 17 lacks.
- **The protocol thread** has a flat profile ([the data path](../decisions/data-path-cpu.md)): single changes gain about 1%.
- **A return cannot be moved or repeated elsewhere,** since its device must verify and store the messages itself. The tail shrinks only if each does less, or if starting processes get priority,
  which is how 0.1.0's run had five violations.

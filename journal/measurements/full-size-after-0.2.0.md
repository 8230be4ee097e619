# The main job at full size, after 0.2.0

## The questions

1. **Do 20,000 devices keep their promises as real processes, at 20 for each core?** 0.2.0 had 239 violations on 500 two-core machines, and has never run on 1,000 one-core
   machines. One host runs at most 900 devices, has no real power loss, and cannot show what 20,000 members send to one dead contact. The run is `phases`, seed 63,
   without CPU priorities and with the redials of killed contacts.
2. **Which of the remaining costs decide on a shared core?** A rehearsal on 100 machines, before this round's speed work, gives the profile of whole machines and tests the procedure.
   100 machines are the smallest size with earlier figures. A second rehearsal checks the final build before 1,000 machines are paid for.

**The answer to the first is no.** The run has 120 violations, half of 0.2.0's. All are on 11 of the 500 machines, which had no CPU time left.
**1,000 machines were refused again; 500 were the most.** So this is the layout of 0.2.0's run, with 40 devices on each two-core machine, and it does not replace a run on one-core machines.

## The rehearsals

`phases`, 2,000 devices, seed 303, on 100 one-core machines; real processes, one run each, on different machines. Five lost power for 20 s. Neither run has a violation.

| | Before the speed work (`fa23de73`) | After it (`a82c362d`, before its last rebases) |
| --- | --- | --- |
| Steady phase: excess p50 / p90 / p99, s | 4.5 / 8.4 / 20 | 3.4 / 5.8 / 9.1 |
| Churn | 5.2 / 10 / 18 | 3.5 / 8.4 / 12 |
| The first 90% of the returns, mean s: computing; waiting for the core | 5.0; 5.5 | 4.0; 4.1 |
| The nodes' CPU time, s | 21,291 | 18,272 |
| The machines' fixed loop during those returns, s | 0.156 | 0.142 |

The second machines were 9% faster, and a tenth of the first ran a profiler, so the product's gain is less than the 14 to 20% here.
[The comparison on one machine](speed-after-0.2.0.md) is more exact.

The first run's profile of all processes was flat. The compiler had 13%, the event loop outside the product's code 12%, the write-ahead log 5%, calls through interfaces and vtables 5%,
the tick 4% and the runner 3.5%. The machines were idle for 62% of the steady phase.

## The table: 20,000 devices on 500 two-core machines

`phases`, seed 63, on `aa49594b`; real processes, one run, without CPU priorities and with the redials of killed contacts. 25 machines lost power at about t = 491 s, and their shards
were running again at about 520 s. The method and the limit are those of [the earlier table](where-the-time-goes.md#method). The machines' speeds differ by a factor of two, and their packets pass a user-space tunnel.

| Returns that began in the phase | Steady | Churn | Power loss | Partition | Recovery | All |
| --- | --- | --- | --- | --- | --- | --- |
| Finished, with a new process | 1,593 | 2,449 | 1,148 | 225 | 328 | 5,743 of 5,905 |
| **Caught up: 50% / 90% / last, s** | **9.0 / 31.7 / 174** | 7.0 / 13.4 / 144 | 8.8 / 23.5 / 100 | 33.9 / 57.8 / 115 | 8.4 / 13.6 / 34 | 8.2 / 22.6 / 174 |
| **Limit: 50% / 90% / last, s** | **6.9 / 30.9 / 31** | 4.3 / 7.8 / 15 | 0.6 / 7.4 / 19 | 6.2 / 9.5 / 15 | 5.9 / 9.3 / 18 | 5.2 / 10.4 / 31 |
| **Time / own limit: 50% / 90% / 99%** | **1.2 / 1.6 / 3.5** | 1.6 / 3.7 / 13 | 3.0 / 39 / 88 | 4.9 / 11 / 14 | 1.3 / 1.9 / 3.9 | 1.4 / 6.5 / 51 |
| The same for 0.2.0 | 1.3 / 1.9 / 5.1 | 2.0 / 6.1 / 25 | 3.5 / 60 / 129 | 5.1 / 11 / 12 | 1.4 / 2.4 / 5.5 | 1.7 / 8.9 / 74 |
| Process started: 50% / 90% / last, s | 0.6 / 1.3 / 18 | 0.9 / 2.3 / 33 | 0.9 / 9.1 / 18 | 0.7 / 1.9 / 28 | 0.7 / 1.8 / 8 | 0.8 / 3.1 / 33 |
| First link | 1.0 / 1.9 / 26 | 1.3 / 3.3 / 47 | 1.4 / 12.6 / 29 | 1.2 / 3.4 / 56 | 1.2 / 2.7 / 9 | 1.2 / 4.6 / 56 |
| First message | 1.3 / 2.6 / 41 | 1.7 / 4.3 / 68 | 1.8 / 16.4 / 46 | 1.5 / 4.3 / 57 | 1.5 / 3.5 / 11 | 1.6 / 5.9 / 68 |
| Slowest 1% caught up after, s | 42 | 44 | 52 | 71 | 27 | 56 |
| The first 90%, mean s: computing | 6.0 | 3.8 | 3.1 | 6.0 | 4.7 | 4.6 (50%) |
| Waiting for a core | 2.0 | 1.8 | 4.9 | 4.6 | 1.5 | 2.3 (25%) |
| On disk | 0.1 | 0.0 | 0.0 | 0.3 | 0.1 | 0.1 (1%) |
| Waiting for the network | 3.9 | 1.3 | 1.0 | 20.3 | 2.3 | 2.2 (24%) |
| The last 1%, mean s: computing; waiting for a core; for the network | 15; 48; 1 | 11; 63; 1 | 6; 54; 0 | 17; 61; 7 | 8; 19; 0 | 9; 44; 21 |
| A live message on healthy devices, p50 / p99, ms | 190 / 721 | 213 / 1,073 | 206 / 2,146 | 204 / 2,720 | 223 / 1,499 | 203 / 1,090 |
| A save, p50 / p99, ms | 93 / 635 | 107 / 1,556 | 99 / 3,031 | 113 / 3,359 | 102 / 778 | 99 / 1,278 |

In the steady phase, 90% of the returns are within 1.6 times their limit. Of the 4.6 s of computing, the protocol thread has 2.0, the compiler 1.2, verification 0.4, the disk threads 0.4, the start 0.4 and the collector 0.3.
The nodes took 221,258 s of CPU time, against 0.2.0's 256,234 on other machines. It has 37 resumptions against 2,489, and 3 replicas against 235.

### Why the last ones were last: every violation

There is no wrong order, gap, duplicate, corrupt message, false `caughtUp` or crash. 34 finished returns took over 60 s, against 94; 14 of them began within 15 s before the partition or during it.

| Machines | Late channels | `lost` | Isolations | `half_done` | Evidence |
| --- | --- | --- | --- | --- | --- |
| **Two slow ones** | 42 | 3 | 10 | 43 | Idle for 3% and 6% of the steady phase, against a median of 67%, and for 0 to 1% of the churn. The tunnel, the kernel and the runner took a quarter, and the hypervisor an eighth. |
| **Six other slow ones** | 9 | | | 1 | Idle for 8 to 14% of the steady phase. On three, the hypervisor took over 30%. |
| **Three of the 25 that lost power** | 9 | | 2 | 1 | About twenty processes start at once, and nothing is idle for 40 s. |

A running laptop costs 61 to 79 ms a second on those eight slow machines, and 40 on the median one. Neither of the worst two has a contact, and they received fewer datagrams than an ordinary machine that I compared,
so redials are not their cause. The three `lost` are one phone that the workload stopped after 123 s, of which it was isolated for 66. I counted these by machine, and did not trace single returns.

**Half-open links became worse: 45 against 7.** Nine starved devices kept links for 30 to 47 s after the other end had gone. The probable cause is
[the clock that excludes stalls](../decisions/cpu-limited-processes.md): a lease that blames no peer for a stall also lasts longer. I have not confirmed that. Untried: end a lease on wall time too,
once the socket has been read to its end without a packet of that peer.

## What stands in the way

- **The cost of running nodes, on the slowest machines.** There the 14 or so running nodes and their packets fill both cores before any return starts. A live message costs the same as in 0.2.0
  ([the ticks](../decisions/paced-ticks.md), [the packets](../decisions/packet-cpu.md)), so the tail stays until that is halved.
- **A return's CPU time fell by a fifth, not by half** ([beside 0.2.0](speed-after-0.2.0.md)). The work on the start, the ticks, the feeds, the bulk path and the packets each gained a few percent. The compiler has a quarter, and every threshold trades it for the interpreter
  ([the fixed cost](../decisions/fixed-cpu-time.md)). My wrong guess was that unused features and deferrable upkeep were large: attachments cost 7 ms, and pruning, polls, scrubbing and serving 2% together.
- **Dials did not fall.** The run has 4.5 million dials of contacts, as 0.2.0's had, or about 390 for each device that ran. I did not separate the partition's from those of dead contacts.

The three runs cost 474 core-hours. I began a simulation of the same file, and stopped it at t = 60 s, because it took six cores from the other work.

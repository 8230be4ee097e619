# Processes that are short of CPU time

No timeout blames a peer for time in which this process could not read its reply, and a CPU-limited process finishes what it has before it starts more.
[Membership](../../docs/membership.md#stalls-and-suspensions) describes the result.

## Problem

Ten restarts on 75% of a busy host's core took 79 s and 6.2 s of CPU time each, against 2.3 s on a free core. Each had 5 false resumptions, 16 dials and 14 handshakes.
A model's prototype of four changes took 43 to 58 s. This is its finished form.

## The simulator shows it

`CpuBudget` now also charges packets (7 µs), wake-ups (30 µs) and ticks (2 ms), and with `--cold-code-s` a JVM's start: work costs ten times as much until 1.5 s are paid, and the first TCP packet costs 0.29 s.
The last two come from profiles of real starts, and the others are estimates. Each process has a fixed share, so one process's waste does not slow another, as it does on a real core.

## Each part alone and left out

The workload of `simultaneous_restart.py` with ten phones, simulated at 5% of a core each; seeds 1 and 2. Every row reports links after their first frame, and counts UDP rounds before TCP.

- **T**, timers: running time for dials and answers, longer tickets, 3 s before another peer is tried.
- **L**, less work: three links, fewer join offers, one LAN dial, one preview, no repeated comparison of statements, no walks.
- **R**, resumptions: only a gap in which the protocol did not run.

| Parts | Caught up p50, s | Slowest, s | Violations | Resumptions | Offers, whole fleet |
| --- | --- | --- | --- | --- | --- |
| None | 74, 80 | 90, unfinished | 25, 28 | 82, 128 | 141, 159 |
| T | 67, 73 | 89, 87 | 34, 21 | 91, 91 | 111, 116 |
| L | 66, 64 | unfinished, 95 | 22, 26 | 85, 91 | 111, 117 |
| R | 69, 62 | 83, 79 | 21, 21 | 11, 10 | 177, 202 |
| Without T | 59, 59 | 68, 72 | 5, 5 | 0, 0 | 112, 136 |
| Without L | 61, 69 | 69, 79 | 22, 27 | 9, 7 | 111, 93 |
| Without R | 64, 65 | 70, 78 | 25, 23 | 73, 77 | 89, 98 |
| **All** | **56, 57** | 61, 70 | 2, 8 | 0, 1 | 72, 85 |

Within L, the rule for statements took the p50 from 61 and 61 s to 58 and 57, on an earlier build. The rule for previews was not measured alone, nor was the drain of the socket, which the simulator does not model.

| Simulated | None | All |
| --- | --- | --- |
| The ten phones at one site, 6% each: longest isolation, s; violations | 39, 39; 17, 21 | 29.5, 29.8; 0, 0 |
| Four returns of 37 MB, 10% each: p50, s; violations | 73; 12 | 54; 0 |

## Real processes

One starved and three healthy cores of a shared host, with the device stream's reader on. The builds alternated, with one run and one new seed for each row, which is too few to trust 20%.
In the runs marked *, tests at idle priority also ran on the healthy cores.

| Caught up p50 / max, s; violations; CPU time of a return, s | New | 0.2.0 |
| --- | --- | --- |
| Ten restarts on 75% of a core | 23 / 27; 0; 1.7 * | 39 / 52; 0; 3.3 * |
| Ten restarts on 50% | 58 / 71; 10; 3.0 | 93 / 100, 5 unfinished; 49; 5.0 * |
| Two returns of 37 MB on 50% | 21 / 26; 0; 4.8 * | 26 / 30; 0; 5.3 * |
| Four | 47 / 53; 0; 5.2 * | 43 / 45; 0; 5.1 * |

An hour earlier, on another seed, 0.2.0 took 30, 21 and 36 s in the first, third and fourth row.

This host was about twice as fast as during the first measurements, so 0.2.0 had no violation at the scripts' default shares. Half of a core brings the fault back.
There, 0.2.0 had 6.1 resumptions, 17 dials and 12.3 handshakes for each restart, and the new build 0, 3 and 3.7.

## What stands in the way

| Miss | Measurement |
| --- | --- |
| Ten restarts on half a core still break promises 2 and 4. | They need 3.0 s of CPU time each, which is 60 s on half a core. A third of it is the compiler, and a third the protocol thread. The JVM's start alone takes 20 s of the 30 s that an isolation may last. |
| Four returns of 37 MB gain nothing on real processes. | They were not feedback on this host: 5.1 to 5.2 s of CPU time in either build, with 0.2 resumptions in 0.2.0. |
| A simulated site at 5% stays isolated for up to 35 s. | The start takes 10 s, and each cold handshake 2 s. The first round of dials leaves before the process knows that it is limited. |

[starved-fleets.md](starved-fleets.md) continues this, and lists the timeouts that are still on the monotonic clock. Not run: 20,000 devices with CPU costs.
Transfers keep their finer `StallMonitor`.

## Options that failed, and wrong guesses

| Option | Result |
| --- | --- |
| Run the whole data plane on the running time | Not built. Rates, the network clock and retention need real time, and share its scheduler. |
| The prototype's 10 s of shortage after any tick that is 200 ms late | Not built. One collection or one pause would cut a healthy return's sources. Lateness now accumulates and decays, and a pause adds none. |
| The prototype's refusal of all optional links while limited | Not built. In a fleet where all are limited, an author would find no three holders. Only a catch-up refuses. |
| Longer tickets only once the process is known to be limited | The first join precedes that knowledge: 20 handshakes timed out, as without the rule. |
| A new process waits 12 s for every join's ticket | It delayed the failures of healthy joins too, and two checks of `ExperimentTest` failed. The ticket is now valid for 12 s, but only a limited offerer waits that long. Those runs equal the unchanged build's. |
| The protocol's own state waits for a confirmed link | It starts the discovery a round trip later on every return. Two seeded tests failed; over 60 seeds, one of them had 214 merges against 212. Only the report waits now. |
| Always 2,048 reads in a turn | Not built. A healthy download would send its acknowledgements later. |

I expected the join to be the whole fault. A trace showed the same preview requested from four peers, and 390 KB of repeated comparisons of statements.

# Larger batches and later retries while the CPU is short

## Problem

`slow-uplink` with 16 nodes in each process on eight cores ended with 10 `lost` and 12 `caught_up_overdue`, and a live median of 10 s (real, bc3228e1).
The plan was a log cursor and credit for each child, in place of shedding, repairs and grafts. So I first counted what a member sends. With a CPU quota of
11% of a core on all 73 devices, the simulator collapses too. One laptop's frames from 60 to 120 s:

| Frames a second | Out | In |
| --- | --- | --- |
| Requests for acknowledgements; acknowledgements | 35; 11 | 17; 16 |
| Announcements | 33 | 5 |
| Statuses; routes | 18; 8 | 4; 5 |
| Statements | 10, with 28 KB | 10, with 22 KB |
| Requests; responses and pushes | 5; 14 | 8; 8 |

**The cursor was not built.** A member that lags already pulls from its peers' logs, nine messages at a time on real processes. A cursor would save the requests and
the announcements, about a quarter of these frames. The rest are retries and state changes whose timers assume a prompt event loop.

## Three causes

1. **Statements filled the slow uplinks:** 45 of 62 KB/s. `StatementPacer` charged 24 statements for a comparison, but with 63 busy authors each one listed
   nearly all. It now charges what either end has listed, and waits at most 30 s. I take these for the cause of the `lost`; the reduced real fleet has none before or after.
2. **Timers caused more work under load.** An acknowledgement was late after 90 ms, so each batch went to all peers, and then to theirs. The *load delay* is 16 times
   the median lateness of the last five ticks above 20 ms, and at most 1.5 s. It is added to the intervals of signing, announcements, routes and statuses, and to the timeouts of
   acknowledgements, pushes and shedding. It is proportional, so that a process which others slow down adds little, and it is 0 after a single stall.
3. **No member had a seed.** Each renewed its 15 s wait whenever a peer that was `behind` sent a range, or a range was older than 5 s. A member that trails by a second is `behind`
   for moments, with evidence of live messages. Now the peer must have been `behind` for 5 s, or the range be older than 15 s. A trailing member also
   keeps `isExpectingBacklog`, which had changed three times a second.

## Measurements

`slow-uplink` cut to 27 devices on three cores, real processes, one run each on a busy machine.

| Variant | Live p50 / p99, s | Save p50, s | Children shed | `caught_up_overdue` |
| --- | --- | --- | --- | --- |
| Before | 12.1 / 84 | 3.2 | 257 | 15 |
| 1 and 3 | 1.5 / 36 | 1.1 | | 18 |
| 1 and 2, with batched pushes | 0.79 / 16 | 0.63 | 117 | 26 |
| 1, 2 and 3, with batched pushes | 0.31 / 13 | 0.24 | | 0 |
| **1, 2 and 3** | 0.31 / 8.1 | 0.27 | | 0 |

`burst` cut to 46 devices on three cores has no violation, and a live p99 of 0.4 s from the burst's end on. Its author refused 4,133 of the 7,500 posts. I did not run it before the changes.

- **Batching the pushes of all children under load was dropped.** The batches leave together, the uplink's estimator takes the burst for saturation, and
  `ProcessorShortageTest` found a capacity of 67 KB/s on a link of 20 Mbit/s.
- Under stalls of 150 ms, 16 simulated members send fewer than 10 frames for each post, against 29.
- The simulator's quota is a poor model for the load delay, since its timers are at most a period late. At 15% of a core the live median went from 4.9 to 3.2 s, and p99 from 52 to 89 s.
- The parts of the load delay were not measured alone.

## Goodput with 50 channels

`measure_post_rate.py --channels 50 --duration-s 10 --rate 300 500 700 1000 1400 2000 2000 300 300`, five real nodes on four cores. Before these changes it already
met its target: 700 posts a second are sustained, 980 are saved at 1,400 and 960 at 2,000, and live p99 is below 1 s in the first 5 s afterwards.

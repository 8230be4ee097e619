# Catch-up on real processes

## Problem

`steady` with 600 processes on four 8-core machines had an excess of 2.2 / 2.9 s (p50 / p99), against 1.55 / 2.26 s for
0.1.0 and 1.62 / 1.8 s simulated. **The changes below recover only about a quarter of the median's regression.**

## Method

Real processes on a shared 32-core machine, `fleet run --trace`, variants side by side, **one run each**. Differences
below 0.1 s are noise. Cells are medians over the returns, in seconds from the `online` event. "Before" is also a few
commits of other work older than the rows below it.

| 16 laptops, 5 phones with empty stores, 395 authors; load 19 | Started | First link | First message | Excess, p50 / max | CPU, s | RSS, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 0.21 | 0.62 | 0.85 | 1.31 / 1.35 | 3.5 | 92 |
| Before | 0.28 | 0.64 | 0.96 | 1.54 / 1.65 | 4.8 | 116 |
| Records desugared | 0.27 | 0.66 | 0.94 | 1.55 / 1.65 | 5.0 | 118 |
| And preview events coalesced | 0.28 | 0.65 | 0.92 | 1.47 / 1.63 | 4.5 | 108 |

| `steady` at 600, cut to 36 online devices and 9 returns; load 34 | Started | First link | First message | Excess, p50 / max | CPU, s | RSS, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 0.25 | 0.64 | 0.90 | 1.47 / 1.70 | 3.7 | 92 |
| Before | 0.37 | 0.77 | 1.13 | 2.04 / 2.45 | 6.0 | 121 |
| Both changes | 0.37 | 0.76 | 1.03 | 1.91 / 2.17 | 5.5 | 113 |
| Simulated, with a start of 0.37 s | | | | 1.59 / 1.88 | | |

In the second table, `recent_ready_s` went from 1.15 / 1.55 s to 1.14 / 1.22 s.

## Kept

- **One preview event for a burst.** Each previewed range was an event, and an application reads a page of history for
  each: 100 to 145 reads in a return. Each took a thread, and a wall-clock profile showed the subscriptions' reads waiting
  behind them. Events are now merged for 20 ms, which leaves 23 to 45 reads. The simulator does not charge for reads.
- **Records' `equals` and `hashCode` as bytecode.** Their first calls generated about 25 method handle classes on the
  protocol thread, between the first link and its first comparison: about 20 ms of CPU time, and 65 ms under load. The class
  log no longer shows them. The gain in the excess is below the noise.

## Wrong guesses and failures

- The class archive was nearly complete: about 50 of 3,400 classes were not in it, mostly generated ones.
- Zstandard's library is not loaded for incompressible payloads, and appeared in no profile summary.
- A return receives only 0.8% more bytes than in 0.1.0, the preview included, so the packet size is no large cause.
- Keeping reordered backlog ranges out of a complete preview changed neither the reads (431 against 446 in nine returns) nor
  the RSS, and was dropped. The remaining events are probably live messages.
- Two compiler threads: no result, because the load reached 130 during that run and no variant finished a return.

## Not solved

Of the remaining 0.44 s in the second table:

- **0.12 s is process start.** With an empty store it is 0.06 s, spread over many steps. The rest is probably
  `LogRecovery`, which replays the index of a partial history (60 ms of CPU time) before the first dial.
- **0.3 s is the transfer.** The downlink carries 5.6 to 6.3 MB/s, where 0.1.0 mostly holds 6.2 to 6.3. The cause was not
  found. Pauses of the process that `FetchWindow` takes for a queue remain a suspect; the window was not changed.
- **CPU time** has no single cause. In a return's first 5 s: compiler 36%, protocol thread 31%, disk threads 15% (a third of
  that for pages of history), garbage collection 6%. The emulated firewall's receive path is a tenth of the protocol thread.

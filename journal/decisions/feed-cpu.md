# A return's CPU time for each feed, source and request

## Problem

Comparisons, offers, rounds of requests, state updates and `DependencyReporter` took 810 ms of the protocol thread's 3,300 in a return of 36,000
messages in 3,300 feeds from 7 or 8 sources. The aim was a quarter of that. **It reached 55%.**

Counts showed two kinds of cost. There were 21,000 offers at about 13 µs each. And there were only 500 rounds of requests and 770 state updates, but at 320 and
140 µs each: they run after a sleep, on cold caches, so three streams over seven elements took 70 µs. Their cost follows the amount of distinct code.

## Changes

Real processes under async-profiler, the mean of four returns, one run for each build, on a shared host. *Before* is 9160aac8. The verification, which no change
touches, took 502 and 467 ms in these two runs, so about 7% of each difference is the host's.

| Part | Before, ms | After | Change |
| --- | --- | --- | --- |
| Comparisons, with the offers that they add | 275 | 181 | A further source of a known head adds its offer without a pass over the feed's others. A feed caches its common head. |
| Rounds of requests | 242 | 94 | A bucket queue replaces a sorted tree for each source. A fully claimed feed leaves all queues at once. No streams. Fewer rounds and requests. |
| `DependencyReporter` | 105 | 67 | A named channel and its feed's length are resolved once for a range, not for each message. |
| State updates | 102 | 65 | None after a response or a previewed range while the barrier is pending: 290 in place of 770. |
| Removing offers, and other lookups | 80 | 40 | One lookup in the log for all offers of a head |
| **Sum** | **806** | **446** | |
| The whole process; a serving laptop's second | 7,580; 171 | 6,660; 157 | |

In earlier runs on ded54f90, the queue and the cheaper offers alone took the sum from 814 to 729 ms (verification: 553 and 599), and the cached head, the loops, the skipped
updates and the reporter from there to 519 (488).

## Larger requests

Simulated. A request covered half of its source's depth. It now covers a twelfth of the backlog's remaining time, at most 1 s, 210 KiB and a quarter of the budget.

| Returns | Requests before | After | Mean excess before, s | After |
| --- | --- | --- | --- | --- |
| `steady`, 400 devices, 20 returns | 8,669 | 5,902 | 1.217 | 1.240 |
| 12, on 3 to 150 Mbit/s, from uneven sources | 3,643 | 2,749 | 1.92 | 1.90 |
| 24, on 1.5 to 4 Mbit/s | 5,740 | 3,731 | 4.48 | 4.41 |
| 8, from sources of 1.5 Mbit/s (against ded54f90) | 4,251 | 2,143 | 9.73 | 9.82 |

Two further seeds of `steady` had 1.259 and 1.259 s before, and 1.277 and 1.257 s after. The three together are 13 ms later, which 55 returns cannot tell from noise.
The median `recent_ready_s` is unchanged in each row. On the slow links its p90 went from 3.5 to 4.0 s, and its maximum from 5.5 to 4.3 s.

## What failed

Simulated, with 10 to 14 returns at 50 Mbit/s, whose mean excess was 1.29 s.

| Option | Rounds in a return | Mean excess, s |
| --- | --- | --- |
| Unchanged | 1,500 | 1.29 |
| At least 15 or 30 ms between rounds | 440; 230 | 1.32; 1.35 |
| Only the tick starts rounds, while the requested bytes last 40 or 60 ms beyond a round trip | 400; 460 | 1.37; 1.32 |
| No round after a response while the budget's timer is set | 580 | 1.34 |
| **A round only for a newly queued offer, with larger requests** | **740** | **1.29** |

The three rejected ones would save about 30 ms of CPU time. Presumably the budget settles so close to an empty queue that a late request idles the downlink.
Requests of 600 ms that shrank only in the last 2.4 s also had 1.35 s.

## Wrong guesses, and two finds

- I expected the number of rounds and requests to be the cause. With real processes it was small, and the cost of one round was not.
- `DownlinkUseTest` failed by two duplicate messages. The trace showed three previews on one link, and range requests that waited behind them for 12 s
  until the end game repeated them. Channels now start with different peers. Requests were repeated in 5 of 10 seeds before, and in 1 of 40 after.
- The shifted timing exposed [a claim without a link](../bugs/order/unconfirmed-link-keeps-claim.md).

## What stands in the way

No part of the rest has more than 50 ms. These figures are from the run with the sum of 519 ms.

| Part | ms | Why it stays |
| --- | --- | --- |
| Offers of the second and later sources | 50 | Each is still an object. A set of peers for each head would need a second representation beside expiry, refusals and forks. |
| Statements | 45 | They are the saved lengths of live posts, and evidence for `caughtUp`. |
| Searching for a dependency's tag | 38 | Only that shows a dependency on a branch that the log lacks. |
| Recording dependencies that are about to arrive | 24 | They must be durable with the header that names them, since the process may be killed. |
| Admitting the first listing; claiming and encoding requests | 35; 30 | Linear in the feeds |

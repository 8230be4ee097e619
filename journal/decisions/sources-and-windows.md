# Sources and windows

Release 0.1.0 left uplinks idle while devices missed promise 2. All figures are simulated, one run each, unless marked. The
membership and the transport changed during this work, so only figures in one table or sentence compare.

## Floors

- `fast-downlink`: 236 MB take 6.3 s at 300 Mbit/s. Process start and joining take 0.9 s and headers about 8%, so the
  excess is at least 1.4 s.
- `mass-return`: each of 150 phones needs 2.04 Gbit with headers, or 26.4 s with its start. They arrive at 5.1 Gbit/s for
  60 s. The online uplinks total 3.7 to 4.6 Gbit/s (seeds 2 to 4), and each arrival adds 20 Mbit/s. About 66 phones fetch at
  once and need 5.3 Gbit/s, against a supply of 5.0 to 5.9 at that moment. So the floor is 26 to 27 s, if the phones serve
  too. With laptops alone (2.8 Gbit/s) the last phone takes at least 48 s. Without punching, the 38 symmetric phones need
  129 s of the public uplinks.

## `mass-return`, seed 1

| Step | `catch_up_s` p50 / p99 | Live p99, s | Violations |
| --- | --- | --- | --- |
| 0.1.0 | 60 / 120 | 21.6 | 99 |
| Up to 16 sources unless the links queue; old transport | 58 / 137 | 18.6 | 87 |
| Paced transport with punching; sources in spite of queues; phones as sources (together) | 34 / 88 | 0.89 | 1 |
| Clients limited by uplink, relayed links not counted, fast idle sources exempt from the window; by mistake without phones | 63 / 97 | 4.6 | 55 |
| With phones; at most 7 punches in 31 s; symmetric clients first | 31 / 70 | 0.63 | 0 |
| Symmetric devices punch to phones before laptops | 32 / 54 | 0.69 | 0 |

Seeds 2 to 6, not tuned on and cut to 150 s: p99 38.5, 34.6, 48.8, 47.7 and 38.3 s; live p99 0.48 to 0.79 s; no violation.
**Two of five miss the 40 s target.** In seed 1 the slowest phones were symmetric and got 0 to 2 direct paths from 7 attempts.
`fast-downlink` on the same seeds: excess p99 1.65, 1.79, 1.86, 2.68 and 1.82 s.

## What went wrong

- **Delay does not locate a queue.** Phones whose five sources were all saturated took that for a full downlink, and stayed
  at 8 of 80 Mbit/s for a minute. A large backlog now gets sources in any case, and a queue at less than half the earlier
  rate counts as the sources'.
- **New links do not see a standing queue**, because it is part of their base delay. The minimum over all links was then
  zero, and a 2 Mbit/s phone kept 1.5 MB requested. Only the oldest busy links are sampled.
- **A longer path looks like a queue.** After 200 ms were added to a link, its window stayed at the minimum. A delay that is
  constant for 2 s is now subtracted.
- **Slow sources filled the window**, the rate fell, and the window with it, while fast sources idled.
- **More relayed links made punching worse.** A phone opened 23, could open sockets for 8, and the other cones spent their
  probes for nothing.
- **Sources hurt a slow downlink.** Each costs a comparison in every shared channel. Limiting them took the median excess
  from 7.2 to 4.4 s at 2 Mbit/s and from 15.5 to 10.5 s by satellite. That broke the case of 25% loss (105 s), where only
  more connections helped (53 s); allowing those broke a policed link (64 s, then 45 s with a minimum rate for each source).
- **Remembered rates gain nothing.** Initial windows six to eight times as large, which is the most that a remembered
  rate could do, gave an excess of 1.63 / 1.95 s against 1.62 / 1.81 s in `steady` at 600 devices. The transport's slow
  start decides. The rate is therefore kept within a process and not stored. Smaller initial windows took the worst excess
  at 0.5 Mbit/s with an 8 s queue from 8.8 to 6.2 s.
- **A preview of exactly 50** lost its oldest messages to posts made during the join. `recent_ready_s` p50 was 3.4 to 4.4 s
  (500 devices), and is 1.0 s with 72 (600 devices).
- **Priority costs total time** when it takes the only source of another channel: in `CatchUpShapeTest`, 5% of the messages then missed its deadline.

## Not solved

- `steady` has an excess of 1.62 / 1.81 s against 1.52 / 1.65 s for 0.1.0, at a process start of 0.5 s. About 1.0 s
  passes before the first byte, and most of the rest is headers.
- Phones at 2 Mbit/s with 2% loss and several channels reach only 70 to 80% of their downlink. One without UDP reaches 40%.
- Receiver CPU, real, 36,000 messages, three alternating runs at a load of 40: 1.58 to 1.62 s against 1.32 to 1.36 s for
  0.1.0. A profile before the new transport had no method of the project above 3%, so nothing was changed for it.
- Many feeds, real: 25,000 take 9.0 s of CPU and 200,000 take 73 s, with 144 MiB of RSS. That is linear, but 350 µs a feed.

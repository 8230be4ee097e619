# BBR after the draft

The first controller was "after BBR" with its own loss rules. It had no estimate of acknowledgement aggregation, so Wi-Fi that
delivers in batches got 1.2 of 8 Mbit/s. It ignored loss under 8%, so a TCP download beside eight sources kept 4 to 8% behind a
short or managed queue. I rewrote it from draft-ietf-ccwg-bbr (the editors' copy of December 2026), and added a deviation only
where a link of the test set failed.

Virtual figures are from the links of `CongestionTest`: means of three or four seeds, in Mbit/s, or in percent of the link for
TCP. The shares are chaotic: one cell ranges over 20 points between seeds. The draft's column also lacked the aggregation
estimate, which shows what that alone gains in the Wi-Fi row.

| Link | Before | The draft's states and loss response | Shipped |
| --- | --- | --- | --- |
| 8 sources, 50 Mbit/s, 70 ms, 0.1% loss, 3 s | 47.1, 3.0% dropped | 47.1 | 47.2, 1.6% dropped |
| 1 source, 50 Mbit/s, 3% loss | 44.6 | 20.5 | 44.5 |
| 1 source, 10 Mbit/s, 25% loss | 6.6 | 0.6 | 6.7 |
| 1 source, 50 Mbit/s, 10 ms queue | 46.5 | 31.4 | 46.3 |
| 4 sources, 4 Mbit/s, 2% loss, 20 ms queue | 3.69, 19% dropped | 3.60 | 3.55, 8% dropped |
| Satellite, 10 Mbit/s, 1% loss, 12 s | 7.3 | 6.4 | 7.3 |
| 4 sources, 4 Mbit/s policer at 0.5 ms: dropped | 32% | 50% | 36% |
| 2 to 20 Mbit/s: the rate after 1.2 s | 19 | 1.9 | 19 |
| Wi-Fi, 8 Mbit/s, held 130 of 170 ms | 1.2 | 1.7 | 7.5 |
| 4 senders that run 15 of 100 ms, 20 Mbit/s | 4.7 | 9.7 | 19.1 |
| TCP beside 1 / 4 / 8 sources, 20 Mbit/s, 20 ms queue | 25 / 10 / 8% | 62 / 20 / 11% | 49 / 52 / 44% |
| The same, CoDel | 9 / 6 / 4% | 15 / 12 / 7% | 36 / 31 / 29% |
| TCP beside 8 sources, 50 Mbit/s, CoDel | 4% | 8% | 19%, a miss |

The last column is from the builds of the last half hour, not from one commit.

## Real nodes

`scripts/measure_links.py --seconds 14`, four sources, three measurements side by side on four cores. A cell has one value for each
run, in Mbit/s from the first link to the last message. The builds differ in fetching too.

| Link | TCP alone | d823aec | 4f09c00 |
| --- | --- | --- | --- |
| Wi-Fi, held 130 of 170 ms | 7.6 to 8.0 | 1.6 | 6.2, 5.7 |
| Wi-Fi, held 50 of 100 ms | 7.3 to 7.7 | 7.3 | 6.7, 6.9 |
| 4 Mbit/s, 2% loss | 0.6 to 1.0 | 3.5 | 3.6, 3.3 |
| 4 Mbit/s policer | 3.5 to 3.7 | 3.7 | 3.2, 3.1 |
| 20 Mbit/s, 20 ms queue: own / TCP | 19.2 | 16.3 / 1.7 | 13.3 / 4.9 |
| 20 Mbit/s, CoDel: own / TCP | 18 | 17.3 / 1.2 | 12.0 / 6.7 |

Wi-Fi misses 0.9 of TCP, and mild Wi-Fi and the policer are slower than before. I did not find out whether the controller or the
request window costs that. The script first counted the messages in a fixed time. That was wrong by up to a factor of ten, because
ranges arrive out of order and wait for their predecessors; the real figures under "Wrong guesses" are of that first method.

## What each deviation gains

Each was switched off alone in the build of its time, so the "with" values differ from the table above.

| Deviation | Link | Without | With |
| --- | --- | --- | --- |
| One window for all sources (`FairShareLimit`) | TCP beside 8 sources, 20 ms queue / CoDel | 8 / 7% | 33 / 27% |
| Making up for background loss | 25% loss | 0.3 | 4.9 |
| No growth of a start-up at a queue | 8 sources: dropped in 3 s | 4.3% | 1.2% |
| A lost packet shrinks a start-up's window | Policer at 0.5 ms: dropped | 35% | 21% |
| No bursts from credit after a full window | 10 ms queue | 41.0 | 45.2 |
| Stalls count as application-limited | 4 stalling senders (with two other constants changed) | 8.5 | 15.4 |
| A probe when a source ends | 7 of 8 sources end: seconds 2 and 3 | 25.9 | 45.4 |
| Loss does not end a start-up that still grows | Own share beside TCP, 500 ms queue, 4 sources | about 18% | 42% |
| Rare loss in a deep queue is random; application-limited flows pace at 1.25 | Simulated returns: excess p50 / max | 1.61 / 2.22 s | 1.52 / 1.67 s |

I removed five that changed nothing: a start-up after an outage, forgetting the long-term bound, pacing by the shared window,
a minimum duration of rounds, and a longer wait between probes at a policer.

## Wrong guesses

- **That the draft is fair to TCP.** Each flow is, roughly. Eight are eight flows, and even one takes four fifths behind CoDel.
  The sources cannot see each other, so the receiver's acknowledgements count them.
- **That loss with a queue is congestion.** A phone's own requests keep a queue, and its 0.1% of random loss then cut the
  windows. Tolerating 0.5% for application-limited flows repaired that, and left real TCP 17%. Tolerating it only behind a queue
  of over 25 ms serves both. The last packet of an own burst also looks queued, by 8 ms.
- **A floor for the shared window** at 70% of the path lowered TCP's share at 50 Mbit/s from 20 to 15%, and helped nothing.
- **That the transport was done when virtual Wi-Fi was full.** Real nodes got 3.0 of 7.7 Mbit/s. The receiver's few samples had
  all waited for a batch, so its request window saw a queue. The sender has many samples, and now reports their minimum: 7.0.
- **Bursts of 32 ms** for many sources saved no CPU time on real processes (136.0 against 135.7 s, one run each), and were removed.

The controller grew from 554 lines and 24 constants to about 960 and 47. It is not shorter, as the design asks: the draft has more
state than the old loop, and every link of the old tests had to keep its limits.

## Packets

| Change, alone | Measure | Without | With |
| --- | --- | --- | --- |
| Broadcasts are acknowledged with the next packet | Simulated live IP bytes per payload byte | 1.90 | 1.86 |
| | CPU time of 16 real nodes with live traffic, two runs | 55.0, 58.6 s | 55.9, 56.0 s |
| A header of 8 bytes instead of 12 | A backlog of 39 MB at 50 Mbit/s, calculated | | 18 ms less |

So I found no measurable CPU gain. Heartbeats stay acknowledged, since a lost one would outlast the failure detector's margin. Copies
between frame and socket were not touched: the profile of real machines showed wake-ups, not instructions.

## Wi-Fi, the policer and random loss, traced

Both misses were above the controller. I added the shaper's batches to a private copy of the simulator, which then reproduced them with
the whole protocol, and printed the downlink's use for each half second. Simulated seconds for 14 s of payload; an ordinary link takes 15.3.

| Change, alone | Held 130 of 170 ms | Held 50 of 100 ms | Cost |
| --- | --- | --- | --- |
| Before | 23.1 | 17.9 | |
| The request window waits for one reduction to take effect | 18.9 | 16.9 | Nothing on top of the last row; dropped |
| The window subtracts its longest silence of 2 s | 16.8 | 16.5 | An ordinary queue overflows |
| The transport subtracts the longest gap of 200 to 400 ms | 16.5 | 15.8 | Standard returns drop 50% more, and take 25 ms longer |
| Only gaps of 20 ms or more that recur in two periods; landed | 16.6 | 16.0 | None measured |

A response that is sent in one burst waits for one batch as a whole, so even the sender's minimum delay showed a queue of 130 ms. The
window shrank to a fifth, grew until the same happened, and left the link idle for a third of the time.

Behind the policer the link was full, of duplicates: a preview of 20 KB posts took longer than its retry interval, and was requested
again. Without the second copy the return takes 15.9 s instead of 19.9.

One random loss behind a source's own short queue started `FairShareLimit`, which cost that source a third of its rate for seconds.
Requiring two losses within 200 packets took simulated returns that three uplinks limit from an excess of 4.18 to 4.10 s, and TCP's share
on the eight links of `CongestionTest` stayed within two points. Saturating flows do not show the fault; requests do.

**That test misled me for the same reason.** Real nodes, whose requests limit the flows, then starved a download behind CoDel in some runs.
The download's Mbit/s of 20, with six to ten measurements at once on a busy machine; the later builds also differ in fetching:

| An isolated loss starts the limit | Runs | Mean | Lowest |
| --- | --- | --- | --- |
| Always, on an earlier build | 7 | 6.3 | 4.7 |
| Never | 10 | 4.8 | 2.4 |
| Always; a catch-up with one source of a channel is then late on two of eight seeds | 10 | 5.6 | 3.7 |
| Unless the flow saturates | 10 | 4.8 | 3.6 |
| Unless it saturates with a window of 100 KB or more; landed | 10 | 4.7 | 3.3 |

The last three means are within two standard errors of each other, so the window's threshold rests on reasoning, not on these runs.

On real nodes at `278c67cf` (`--seconds 14`, three to six runs, up to four links at once on four cores), in Mbit/s:

| Link | TCP alone | Catch-up | The download beside it | d823aec |
| --- | --- | --- | --- | --- |
| Wi-Fi, held 130 of 170 ms | 7.6 to 8.0 | 6.9 to 7.1 | | |
| Wi-Fi, held 50 of 100 ms | 7.3 to 7.7 | 7.2 to 7.3 | | 5.7 to 6.4 |
| 4 Mbit/s policer | 3.5 to 3.7 | 3.1 to 3.2 | | 3.6 to 3.7 |
| 20 Mbit/s, CoDel | 17.8 to 18.0 | 11.5 to 13.4 | 5.2 to 7.2 | |
| 20 Mbit/s, 20 ms queue | 19.2 | 13.1 to 14.1 | 4.5 to 5.0 | |

**The policer is still slower on real nodes**, so the second preview was not its only cause. It had 2.9 before that fix and 3.5 just after
it (one run each). At most 3% of the messages now arrive twice, and the simulator does not show the remainder.

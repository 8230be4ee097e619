# Request pipelines

Commit d823aec fetched with `FetchWindow`, `Source`, `SourcePlanner`, `FetchScheduler` and `RequestTracker`. Its window oscillated
between 1.4 and 5.3 MB, and it took its own lack of CPU time for slow sources. The proposal was a pipeline for each peer and an
end game, with no window for the device. What landed keeps such a window, for the reasons below.

Figures are simulated, one run each, unless marked real. The transport, the join and the server changed at the same time, so only
figures in one table or sentence compare. *Standard* is 12 returns of 39 MB in three channels at 50 Mbit/s, a quarter of them
symmetric. *Weak* is 17 returns on different links, from 1.5 Mbit/s with 2% loss to 200 Mbit/s, with policers and without UDP.
I also recorded each downlink's idle time, bytes, drops and queue; the excess alone did not explain any of the steps.

## The window

| Standard, in order | Excess p50 / max, s | Drops, % | Mean queue, ms |
| --- | --- | --- | --- |
| d823aec | 1.71 / 1.81 | 1.1 to 5.6 | 52 to 86 |
| First version: highest recent rate, queue time steered by the least delay | 1.74 / 2.11 | | |
| Mean rate, no probing for sources | 1.71 / 2.16 | 0 to 1.1 | 29 to 40 |
| The same with a queue time of at least 300 ms, so that the transport decides | 1.75 / 1.96 | 0 to 1.6 | 44 to 61 |
| Requests of 1/30 of the window: 13,751 in place of 5,264 | 1.63 / 1.76 | 0.2 to 1.4 | 49 to 62 |
| **Counting bytes as they arrive**, with requests of 1/6 of the window: 3,065 | 1.56 / 1.75 | 0 to 2.8 | 39 to 69 |
| Channels end together; the mean delay stops the probing | 1.55 / 1.63 | 0 to 1.7 | 34 to 77 |

- **The cause of the oscillation was the frame, not the controller.** A response counted as outstanding until its last byte, and
  nine sources completed theirs in bursts. The transport now reports the bytes of incomplete frames, those behind a loss included.
- **Wrong guess: deep pipelines keep the link full.** Each connection then paces at its old share, and when a channel ends the
  others need several probing cycles to take over. Short requests keep the senders fast, and the receiver in control.
- **Wrong guess: the highest recent rate is the capacity.** Samples over one short request overstated it by 65%.
- **A link that opens behind the queue never measures it.** The least delay of a round was 0 behind 70 ms of queue. Correcting by
  the measured delay fed back on itself over TCP (a round trip of 110 ms on a path of 220). The correction is now bounded by the
  shortest path and by the bytes in flight; the queue at 20 Mbit/s fell from 70 to 40 ms.
- **Steering by the mean delay failed.** At 15% loss the window fell to its minimum and the return did not finish. The mean only
  slows the growth. Over TCP one sample a round had the same effect, so a round has at least four.
- **Strict priority idled sources.** With requests of up to 1 MB the priority channel took the whole window, and a phone on
  200 Mbit/s had an excess of 2.3 to 2.9 s. With a request of one frame, and priority as a penalty in round trips, it had 1.6 s.
- Weak links need a target in proportion to the round trip: with a fixed 20 ms, 2 Mbit/s had an excess of 24 to 27 s, and 14.6 to
  15.5 s with a quarter to a third of the round trip (changed together with the rule for sources). An initial window of 256 KiB in
  place of 512 gains them about 1 s, and costs 50 Mbit/s up to 0.15 s, hence two sizes.

The randomized test found that requests at a silent source could hold the whole window for 10 s, and that a queue time of 2 s
made the rate follow a change too slowly.

## Sources

- Probing "while the last source gave 10%" ran away, to 31 links, because frames made the rate noisy and a queue was invisible
  behind a policer. A link costs a slow phone about 1% of its return. A gain now counts only against the best period so far, and
  only while each link delivers more than its least window.
- That rule then never retried: one lucky period held a phone without UDP at four connections. With a retry at low rates, and the
  congestion level held at normal for the experiment, 26 MB at 5 Mbit/s and 2% loss took 87 s; before, they had not arrived in 144 s.
- Five saturated uplinks look like a full downlink, and held 300 Mbit/s at a third. A queue stops the probing only above seven links.
- **Relays whenever the downlink is not full: failed.** In a mass return of 45 phones, wire bytes for each payload byte rose from
  1.11 to 1.27, and the median excess from 8.2 to 13.6 s. They are added only at a low rate.
- Ten sources in place of 16 raised that median from 7.6 to 19 s: the further ones are phones, whose uplinks are idle.
  Leaving public members to symmetric phones gained nothing (7.6 / 28.8 s against 7.6 / 25.1 s).

## A slow processor (real)

An eight-hour return of 345,000 messages behind a symmetric NAT, stopped by signals for 85% of the time: 85 s and 40 µs for
each message, and 78 s and 37 µs on a later commit. Earlier runs under a quota had 128 µs for d823aec, and 33 µs for 0.1.0. Of its 13.7 s, the protocol thread has 7.5,
disk threads 2.1, the collector 1.7, verification 1.7 and the compiler 1.3. In a profile of the same return the scheduler has 2%,
and nothing of the project has more than 4% by itself. So the loop is gone, and the remaining gap is the cost of a message.

Not measured alone: the lazy offer queues, syncs every 250 ms in a backlog, and one preview event for the pushes of 500 ms.
Earlier profiles put each at 1% to 2% of a return on a whole core.

## Real processes

Six standard returns in each run, on four cores of a busy host, with the releases in turn and three new seeds. This commit includes
the other changes to the join and the transport. Excess p50 / maximum in seconds:

| 0.1.0 | d823aec | This work |
| --- | --- | --- |
| 1.38 / 1.48, 1.38 / 1.45, 1.36 / 1.62 | 1.76 / 2.30, 1.84 / 2.15, 1.84 / 2.29 | 1.52 / 2.12, 1.32 / 1.50, 1.42 / 1.81 |

With 20 devices on each of four cores (`phases`, one run each), 0.1.0 had 4.4 / 13 s and used 330 s of CPU time; this work had
6.5 / 20 s and 431 s. No return collapsed, but a saturated core turns the additional CPU time into waiting.

## Not solved

- The replacement is not shorter: 1,200 lines against 1,125, with `RangeRequest` in both and the stall monitor in the new count.
- Without UDP, 2% loss limits a connection to about 0.3 Mbit/s, and such phones still miss 60 s at 80% of their downlink.
- Behind policers and short queues no delay shows, and a quarter of the packets are dropped while the link stays full.
- There is no cancellation, so a slow source still sends a request that another has repeated.

# Scheduling a catch-up

All figures are simulated (`baltic simulate`), one deterministic run each, unless marked real. Other people changed the
membership and the simulator during the session, so only figures in one table or sentence compare. Where several changes
were measured together, the text says so.

## Where a return's time goes

`steady`, 2,000 devices, first version. Medians of a return that misses about 40 MB:

| Part | Seconds | Floor |
| --- | --- | --- |
| Process start | 0.50 | a parameter of the simulator |
| Contact, offer and answer, link | 0.34 | the membership's |
| Digest and first frame | 0.24 | two round trips, 0.14 |
| Transfer beyond the payload's own time | 0.57 | about 0.5: packet headers 5.7%, framing 2%, live traffic 0.7% |
| Excess | 1.62 | |

So the first version was near the floor for a healthy phone, and the p99 is simply the largest backlog times the same 8%.
Sending the phone's vector with the first flight would save one round trip of 70 ms, and cost its slow uplink 15 KB for
each link and channel. Not built. All the work went into slow, shared and lossy paths.

## Design

- Only the end that is ahead sends heads, and only of the buckets that differ. In the first version a returning phone
  received about 14,000 heads, 0.5% of its backlog's bytes.
- A range ends at a stored signature, so an answer may overrun its span by up to 128 KiB. Therefore a feed is fetched in
  sequence, long feeds first, and split only when a source would be idle.
- A source's window is its delivery rate times a target latency, so that all sources finish together.

## What went wrong

**Splits overlapped up to six times.** One phone posted 5,000 messages at once, in ranges of 64 KB, among 200 devices.
Under load the windows shrank to 5 KB requests, and each of them was answered with the same 64 KB range. At the same time
requests were overdue by age, which in overload is all of them.

| Version | Live p99, s | Slowest return's excess, s | Messages fetched |
| --- | --- | --- | --- |
| Each post a range of its own | 38 | 37 | 805,519 |
| Bursts as ranges, with the changes to announcements and timeouts | 83 | 76 | 907,849 |
| Three client slots on a phone, no recruiting while posts are being saved | 65 | 68 | 956,159 |
| Splits of at least four overruns; overdue only after silence; public uplinks spared | 25 | 20 | 670,449 |

My first two guesses, congestion refusals and the push timeout, changed nothing (83 s both times). A trace of the author
showed nine peers fetching the same bytes in lockstep, and the counters showed more fetched than stored.

**Too few sources for the eight-hour phone.** It asked for more only below four laptops. Asking while the backlog needs
more than 15 s at the present rate (5 s behind a symmetric NAT) took `overnight` at 4,000 devices from an excess p99 of
6.2 s and a maximum of 8.5 s to 3.6 and 4.1 s. For short backlogs the further links only cost: asking from 64,000
messages instead of 4,096 took the excess p99 of `churn30` at 2,000 devices from 6.4 to 5.5 s.

**Too many sources for a slow downlink.** That same change raised the violations from 45 to 75 on phones with 2 Mbit/s
and a backlog of 46 s. Twelve minimum windows overflowed the queue, heartbeats were lost, and the delay looked like
silence. `DeviceWindow` limits the sum to a gain times rate times latency. It came with 14 KB minimum requests, and with
no further sources while every link queues.

| Gain | Late channels at 2 Mbit/s | Excess p50, s | Excess p99 at 5% loss, s | Late channels by satellite |
| --- | --- | --- | --- | --- |
| No device window | 75 | 22.5 | 6.1 (an earlier build) | 14 |
| 1.0 | 80 | 16.5 | | |
| 1.5 | 1 | 12.3 | 8.5 | 24 |
| 2.5 (chosen) | 0 | 12.0 | 6.1 | 12 |

Slow relayed sources could then fill the window and hide a fast one, so an idle direct source may always take one
request: excess p50 13.3 to 10.4 s at 15% loss. It costs a little on the 2 Mbit/s links (1 late channel becomes 3).

**Windows shrank during slow start.** The first 128 KB take over three round trips, which is above the target latency.
Doubling the target for a link's first 512 KB took the excess from 1.614 / 1.692 to 1.573 / 1.639 s on `steady` at 1,000
devices, and from 10.0 / 14.8 to 9.5 / 12.5 s by satellite.

**A source that trickles is never silent.** Real runs of `hubs` showed one channel waiting 2 s for a slow hub. An idle
source now takes over any request that is twice as old as its own latency: excess p99 2.18 to 1.89 s at 900 devices.

**Relayed links.** Never using them beside direct sources left 165 public members idle while 35 ran at line rate in
`overnight`. Always using them competes with the same public members as direct sources. They now serve backlogs above
16 MB. The first rule also deadlocked with the search for a forked branch, which was tied to one peer; an audit on real
processes found that.

## Windows that collapsed

The second round used the shapes of [workload-shapes.md](../measurements/workload-shapes.md). Excess is p50 / maximum, in seconds. Two
runs that differ in any detail diverge, so on overloaded shapes a difference below about 30% is noise.

With 15% loss on every link, a 36 MB return took 89 s. The window is rate times target latency, so whenever the latency
*without* any queue exceeds the target, each sample shrinks it, down to 16 KB. Retransmissions do that, and so can a
starved process. The tight target only matters near the end, where sources must finish together. So windows and timeouts
now follow the *slack*, an eighth of the remaining time.

| Each on top of the last | 15% loss | 2 Mbit/s, 77% backlog | Overdue requests at 2 Mbit/s |
| --- | --- | --- | --- |
| Before | 88.6 / 110.1 | 10.5 / 12.0 | 1,316 |
| No timeout within the slack | 82.8 / 106.4 | 9.4 / 10.9 | 456 |
| Source windows scaled to the slack, up to 1 s | 32.9 / 47.7 | 9.0 / 10.3 | 362 |
| The device's window too | 14.1 / 23.2 | 9.9 / 12.4 | 345 |
| ... only on paths without a queue | 14.5 / 24.5 | 9.2 / 10.6 | 485 |
| No free request for an idle source that queues | 14.0 / 24.2 | 8.4 / 14.0 | 215 |

- **Failed: a gain of 1.5** in place of 2.5. Best at 2 Mbit/s (8.7 / 9.2), but 48 late channels by satellite against 20.
- **One author.** Larger windows made a single feed slower (p50 3.4 to 5.8 s): answers arrive out of order, and splits
  stopped at 2 MiB of held ranges. Limiting the scaled windows to 2 MiB gave 3.2 s, allowing splits while held and
  requested bytes fit in 8 MiB gave 4.3 s, and both 2.4 s.
- **Satellite.** The last quarter ran at half the rate, because the longest feeds advanced by one request per round trip.
  Splitting a feed up to twice its share of the open requests took the late channels from 29 to 7 (three times: 12).
  A limit of 2 s in place of 1 s on the scaling took them from 15 to 3 and from 19 to 1 on two seeds, in a later build.
  More sources changed nothing (17 and 14).
- **A dead source** kept its requests in the device's window, the rate fell, and the window shrank with it, so that healthy
  sources idled for 3 s. The window now follows the peak rate. On four `churn30` runs of 900 to 1,000 devices the slowest
  return went from 16.3, 29.5, 37.2 and 10.1 to 16.5, 24.0, 35.8 and 10.2 s.

## More public sources

Three links for each channel overlap, so in a fleet with four channels a symmetric phone had about four public sources.
It now links to eight as soon as a digest shows 4 MiB. In the first minute of `steady --devices 900 --seed 52`, the slowest
return went from 2.25 s to 1.65 s with this alone, and to 1.88 s with the larger windows alone. Cone devices took under 1%
of the public members' payload bytes in a `churn30` run, so there was nothing to gain from keeping them off.

The median did not move (1.52 to 1.55 s before and after, on three seeds). It is process start, three round trips to the
link, two to the first byte, and 8% of headers and framing. Leaving out the previous hash would save about 20 ms.

## Real processes

d61c94b against ab5536e, which also contains other people's changes. One machine, one process for each node, the two
versions alternating or side by side. Each figure is one return.

| Case | Before | After |
| --- | --- | --- |
| Three symmetric phones within 2 s, nine public members, 37 MB: slowest excess, two runs | 2.46, 4.32 | 1.59, 1.70 |
| Cone phones in the same runs: excess | 1.42 to 1.63 | 1.42 to 1.55 |
| Satellite (10 Mbit/s, 620 ms), 57 MB: catch-up | 66.8 | 58.3 |
| 5% loss at the phone, 57 MB: catch-up | 17.5 | 11.7 |
| 15% loss at the phone, 57 MB: catch-up | 39.7 | 19.5 |
| Ten processes on one core, 215 MB at 100 Mbit/s: excess, two runs | 16.7, 10.1 | 7.4, 12.2 |

The last row is within its noise. I had expected the windows to collapse on a starved core, but both versions sent about
1,200 requests and fetched nothing twice: the CPU time per byte is the limit there.

## Not built

- **An order of service.** In `churn30` at 900 devices the surviving public uplinks run at line rate for 30 s, and equal
  sharing makes the first large return finish last. Serving the client that is furthest behind its transfer bound would
  even out the excess. But a source does not know its own rate or the client's, so it could only serve the first few
  clients, and a few slow phones would then block all others. Promise 2 is also stated for a fair share.
- **The version vector as a `Digest`.** That interface moves one byte array from one peer, and merges it at once. The log
  needs spans from several peers, windows, verification on other threads and backpressure. An adapter would be used by
  nothing, and an interface that covers both would be too hard for an application to implement.
- **One congestion detector.** The membership's looks at silence and sets leases, and works when no round trip can be
  measured. The data plane's looks at queueing and at who causes it. [congested-members.md](congested-members.md) has the
  run in which the second did better at the second job. The two elections stay too: a tree's root must be able to step
  down, and needs path vectors.

## Not solved

[public-uplinks.md](public-uplinks.md) has the next changes, with a floor for the first case and a prototype of the order of service.

- With few public members, `churn30` is bound by their uplinks: the slowest symmetric return has an excess of 10 to 36 s at
  900 devices, and 3.5 s at 2,000 (seed 7, before these changes).
- By satellite, joining takes 5 s and slow start loses 4 s more, so a backlog of 77% is on the line: up to 61 s.
- The overloaded shapes that remain are in [workload-shapes.md](../measurements/workload-shapes.md).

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

## Not solved

- `churn30` at 2,000 devices depends on how many public members survive. With seed 7, 14 do, five of them in one channel,
  and symmetric phones had an excess of up to 16 s (before the last change above).
- With a backlog of 77% of what the downlink carries in 60 s, some returns take up to 61 s at 2 Mbit/s, and longer by
  satellite, where joining takes 5 s and slow start loses 4 s more. The promise allows 80%. Announcing instead of pushing
  to a device that is catching up would return up to 5% on the slow links; not tried.
- With three public members at 1 Mbit/s and 1.2 s round trips, symmetric phones take up to 160 s for 2.4 MB. About half of
  the public uplinks goes to relayed links and packet headers. No setting of the windows changed it (11 to 13 late
  channels), nor did asking for fewer links.

# Returns without enough CPU time

## Problem

In `phases` on 100 one-core machines (bc3228e1), 105 returns were incomplete after 60 s. One phone got a twentieth of a core. For 200 s it then
fetched 60 to 150 messages a second in requests of 8 messages, at twenty times the usual CPU time for each. It lost all its links twice, and 2,853
of its offers expired.

## Method

Real processes: six laptops, and phones that return to 36,000 messages in 3,260 feeds, one at a time on a core of their own. For a starved return,
a real-time loop takes 88% of that core in slices of 40 to 360 ms. Profiles are async-profiler's, which adds about a tenth. The host had a load of 30
to 45, so equal runs differ by about 8%. The profile's parts are steadier than its total.

## Causes

| Cause | Cost | Change |
| --- | --- | --- |
| **The daily pass over the store ran during the return.** No prepared store had recorded a pass. | 1.0 s for 180,000 stored messages; the fleet's phones have 110,000 to 350,000. | The pass waits up to 2 minutes for a catch-up. The testbed's stores count as checked today. |
| Each tick scanned all missing feeds three times: for evidence to request, for floors, and to queue the offers again. | 12 ms a second, whatever the process's share | A scan of n feeds skips n / 128 ticks, at most 7. Offers are queued again only after a peer's queue has run out. |
| A lookup of an author's head called a function for each of 16 to 32 items. | A third of those scans | `PrefixIndex` keeps the keys in arrays. |
| Requests followed the delivery rate down to 16 KB. | 13 messages in a request | Without enough CPU time a request covers 250 ms of the rate, or 1 s of its source's. |
| Each live message changed the preview, and the application read a page each second for each channel. | 3 ms a second | One event in 5 s while CPU time is short. |
| Responses waited behind the own stalls, and their offers expired. | A new comparison, and idle sources | The timeout is four times as long while CPU time is short, as it is for a congested link. |
| `UdpMonitor` took the own stalls for a shaper. Padding over TCP needs no processing, and so won the trial. | All links closed, and then TLS over TCP | A period with a stall of 50 ms is not impaired. A receiver may have no timer, so a suspicious period starts one. |

`measure_cpu.py` could not show the first cause, because its phones have stored only 6,600 messages. Earlier rounds therefore found the profile flat.

## The device stream's replay

A profile of all processes of `shared_core_fleet.py` (60 devices on three cores) gave the device stream 68 of 371 s. The testbed's readers start at
`Cursor.START`, and so merge 250,000 stored messages each, at 45 µs a message. On the 100 machines that lasted for 400 s on one traced machine, and to
the end on another.

`findRepeats` had 31 s of that. It searched the index for the predecessor of each message whose author had none earlier in the same batch, which
among 1,200 authors is most. `ReadPositions` now remembers each author's last message across batches.

## Why a return is not halved

A return with a core of its own, in ms of its first 12 s, under the profiler and before these changes:

| | Compiler | Protocol thread | Disk threads | Verification | Collector | All |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 760 | 2,050 | 310 | 550 | 110 | 4,300 |
| bc3228e1 | 1,320 | 2,820 | 620 | 480 | 270 | 6,000 |

The compiler translates about 7,300 methods to 3.5 MB. No package has a tenth of that: `reconciliation` has 9%, protobuf with its generated classes 9%,
and the JDK's code for the start about 9%. Streams take 110 ms in all, protobuf 85 and class loading 55. Apart from the signatures, no method has 2%.

| Tried, on one core, 15 alternating starts | CPU time to the first packet, ms | Verdict |
| --- | --- | --- |
| Unchanged | 302 | |
| `-XX:-LogEvents` | 301 | No gain |
| Also thresholds 30 times as high for the JDK's loaders, method handles, providers and regular expressions | 304 | No gain |
| All thresholds 20 times as high | 228 | It slows the rest of a return (process-start.md), and Java 17 cannot lower them after the start. |

## Wrong guesses

- I expected the small requests to be the main cost of a starved return. Scheduling them was 2% of its profile.
- The first two forms of the test for `UdpMonitor` passed without the fix, and the first fix failed the third: the transport noticed stalls only by its own timers.

## Result

On 28cf655c, without the profiler. Each phone has stored 180,000 messages. The gains include the testbed's part: its stores have no daily pass due. A
device that has one runs it after its catch-up, at the old cost. Only the pass was measured apart; the other changes have counts in `StarvedReturnTest`.

| | Before | After |
| --- | --- | --- |
| At 12% of a core: CPU time of the first 70 s; caught up after; requests (bc3228e1 with the fixes up to 697916d6; one run each) | 6.9 s; 62.8 s; 682 | 5.3 s; 47.1 s; 351 |
| With a whole core: CPU time of the first 12 s (4dfb187f; alternating) | 6.4, 7.1, 6.9 s | 5.3, 4.8, 4.7 s |
| RSS in those runs, MiB | 133 | 136 to 138 |

`shared_core_fleet.py` with 40 devices on two cores, both releases at the same time, on a host with a load of 30 to 58. **0.1.0 is still faster.** No run has a violation.

| Seed | Excess p50 / max, s | 0.1.0 | The nodes' CPU time, s | 0.1.0 | Without the device-stream readers | 0.1.0 |
| --- | --- | --- | --- | --- | --- | --- |
| 81 | 8.8 / 22.6 | 5.8 / 21.7 | 259 | 203 | 198 | 161 |
| 82 | 15.1 / 34.7 | 7.1 / 13.6 | 278 | 189 | 155 | 113 |
| 83 | 8.5 / 20.4 | 6.6 / 72.1 | 241 | 202 | 134 | 122 |

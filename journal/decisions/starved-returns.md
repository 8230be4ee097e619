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

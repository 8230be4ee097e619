# The simulator's design

## Problem

20,000 devices for 10 minutes within 10 minutes and 24 GiB, the same output for the same seed, on the production
protocol classes. The estimate was 400,000 frames and 250,000 deliveries per simulated second. The first run had 433,000
frames and 232,000 stored messages per second, and took 17 µs of CPU per frame, so one thread would need over an hour.

## Parallel windows, one queue per device

Every packet crosses two access links, so nothing that a device does reaches another in less than twice the least
delay: 20 ms in `steady`. Within such a window all devices run independently. Each device has its own heap, ordered by
time, then by the index of the device that scheduled the event, then by that device's counter. None of these depends on
a thread, so the result does not either. `SimulationTest` compares reports and traces at 1 and 3 threads.

Not built: one heap per thread (the order of ties then depends on the partition), and optimistic execution (the protocol
classes cannot roll back). A workload without delays gets 0.25 ms per link, since a window cannot be empty.

## Segments that return to their sender

A fluid model with max-min shares was the first idea. It needs a global recomputation at each flow change, which does not
fit independent devices, and it has no queue for `getRoundTripMillis` to show. Single packets would be 150,000 more
events per second for catch-up alone. The middle is a segment of up to 8 datagrams. Each transmission comes back exactly
once, as an acknowledgement or as a loss notice from the host that dropped it, so no segment has a timer, and outages,
partitions, rebinds, pauses and full queues all use the same retransmission.

The congestion window took four attempts. The test has two transfers share a 20 Mbit/s uplink, the second with the
longer round trip and starting a second later, and counts frames from 4 to 8 s after that:

| Rule | Late flow | Early flow |
| --- | --- | --- |
| Double while the queue is under 25 ms, then aim for 50 ms, plus 2 packets per round trip | 59 | 131 |
| The same with 4 packets | 65 | 124 |
| Start-up as in BBR: double until the rate stops growing | 172 | 10 |
| The same, and a burst loss ends start-up and shrinks the window | within 40% of each other | |

I expected the additive term to even out the first two within seconds; it did not. In the third, tail drop caps the
round trip, so the late flow never saw a reason to stop.

## Disks

20,000 devices with 40,000 messages each would be 800 million entries. Each message exists once, in a tree per feed; a
device holds one 4-byte reference per author. Which signatures a log has was going to be approximated, but one bit per
message and log is exact and costs about 2 KB, so reads end where the real store's do. The live heap of a 20,000-device
run is 1.2 GB after a full collection.

## Speed

`steady`, 20,000 devices, 600 s, 12 threads, on a shared 32-core machine with a load average of 40 to 70: 671 s for the
simulation and about 120 s for the checker, 74 CPU minutes, 10.5 GB resident. A profile of a 60 s run is flat and looks
like cache misses: network model 17%, engine 15%, the checker 11%, the ticket auditor 7%, disk model 5%, and 39% in the
protocol, whose largest line has 3.5%. `-XX:+UseTransparentHugePages` took that run from 82 to 74 s (one run each, under
changing load); it is not a default, because the option exists only on Linux. Nothing else was tuned.

# The cost of a live message, second attempt

The aim was half of 4dfb187f's CPU time. **It was missed:** a phone needs 14% less, and a laptop 6% less. The earlier work is in
[data-path-cpu.md](data-path-cpu.md), and the current figures are in docs/performance.md.

All real runs were on 2 to 4 cores of a 32-core host with a load of 30 to 55, with both variants running at the same time. Each CPU comparison is one run.

## Where the time goes

async-profiler, on the nodes of `steady` with 70 devices that were online throughout. They took 4.7 ms for each message, as on the one-core machines.

| Part | Share |
| --- | --- |
| Packets: the event loop, sockets, encryption, frame codecs. About a quarter of this is the emulated link. | 44% |
| Disk threads: syncs, reads, hand-offs | 18% |
| Verifying, appending and forwarding the message | 9% |
| The compiler | 8% |
| Handling other frames, mostly statuses, announcements and acknowledgements | 6% |
| The testbed's samples and output | 3% |
| The tick, with all periodic scans | 3% |

The signature check, at under 3%, is the largest single step of the product. In the simulated `steady` with 500 devices, a node receives 0.56 heartbeats for each push,
each in a packet of its own. Two packets at about 450 µs each already exceed the floor of 0.7 ms that the target assumed.

## Adopted

| Change | Gain |
| --- | --- |
| A log remembers the positions that it has written or read in the last 3 to 6 s | Reads for each message on a laptop: 0.91 to 0.015 |
| A reader at the end of its stream waits without an empty read | One hand-off for each delivered batch. Not timed alone. |
| A saved post's removal from the outbox shares a later sync | One round for each range. Not timed alone. |
| Pushes outside a `high` channel are synced at most every 50 ms | With the rows above, at 120 messages a second: 6.0 to 5.0 disk bytes for each payload byte on a passive phone, 12.4 to 10.6 on one that posts and reads. The first figures are from an earlier day. |
| A small range waits for the posts that are being synced | 16 posts in flight: 1,599 to 2,248 a second |

Together, in `DataPathCostTest`: wake-ups for each message fell from 4.29 to 3.62 on a phone and from 8.40 to 7.44 on a laptop, and a laptop's syncs from 1.58 to 1.37.

The history with seed 3000000001177 had exceeded its timeout in those reads. I could not reproduce that on a later build, even without the fix. It now passes in 40 s.

A range costs its author and three holders about 4 ms, and a further post in it 0.3 ms. I suspect that the write-ahead log lowered the rate of saved posts
because its shorter rounds made smaller ranges.

## Not adopted

| Variant | Result |
| --- | --- |
| Laptops without children accept batches, and forwarders sync every 200 ms | With the first three changes, 2 to 6% less on laptops; live p50 rose from 73 to 155 ms |
| Also ticks and syncs at multiples of 200 ms on the wall clock | A further 6% on laptops in one run. In another, batches and alignment together gave 5%. |
| Ticks at whole seconds of the wall clock | 4 to 6% less. Announcements would reach a node once a second instead of seven times, and a contact would get all heartbeats at once. |
| Live bursts of 12 packets instead of 2 | Nothing (simulated). The pacer does not split batches: its rate is over 1 MB/s. |
| A small range waits while one or two ranges await holders | 1,379 to 1,580 posts a second, against 1,599 and 1,647 |

The variants are one line each: the device class in `Channel.acceptsBatches`, and the delay in `ProcessClock.onTick`.

## Wrong guesses

- I expected a quarter from batches for laptops. A channel has 4 messages a second and its own parent, so a batch of 200 ms has 1.45 messages.
- A trace showed pushes 60 ms apart, and I blamed the pacer. The simulator's rates refuted that for a healthy fleet; the traced one lacked CPU time.
- I did not replace the periodic scans by deadlines. The data plane's are 14% of the protocol thread's idle second, or 0.04% of a core, and each is also a retry.

## The sync interval was reverted

With 22e68fc9, `ProcessorShortageTest` failed for seed 1 of 8: a device's uplink was estimated at 141 KB/s, eight seconds after the shortage. I reverted that commit,
which had come last, and the test passes again. That was no fix. The cause was [a stall that the transport did not notice](../bugs/network/unnoticed-stall-lowers-uplink-capacity.md),
and the interval is restored with its fix.

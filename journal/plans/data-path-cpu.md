# Plan: CPU time of the data path

State and figures: [data-path-cpu.md](../decisions/data-path-cpu.md), [push-batches.md](../decisions/push-batches.md),
[live-message-cost.md](../decisions/live-message-cost.md) and [post-cost.md](../decisions/post-cost.md). `DataPathCostTest` counts wake-ups, encodings, frames, reads and syncs; lower its limits with each gain.

To compare builds, start `measure_cpu.py` for each at the same time, with different ports. Runs one after another differ by 10%.
In its small fleet every laptop is an author and a holder. In a large one, most only follow.

## What stands in the way of each target

The targets compare with 4dfb187f. "Idle" is f09fb57d on an idle machine, before the changes of post-cost.md. The profiles are of three busy cores.

| Target | State | Bottleneck, and its measurement |
| --- | --- | --- |
| Half a return's CPU time | Idle: 5.3 against 5.9 s | The compiler has 25%, for 6,500 methods, signatures 7% and the collector 4%. No method of the product has 2%. |
| Half a live message's | Idle: 1.89 against 2.25 ms on a phone | Packets and wake-ups are 44% and the disk threads 18% (live-message-cost.md). A message takes 10 context switches on a phone, and 19 on a laptop. |
| A quarter of an idle second's | Idle: 6.5 against 5.2 ms, **more** | The protocol thread alone takes 2.8 to 4.0 ms, in 9 to 10 wake-ups. In single runs the window, 2 to 8 s after the last post, has 1.7 to 2.7 ms of compilation against 1.6, and 0.4 to 0.5 ms on the disk threads against 0.2, presumably for the write-ahead log's last flush. |
| RSS of 100 MiB | 127 | See [fixed-cpu-time.md](../decisions/fixed-cpu-time.md). |
| 6 disk bytes for each payload byte | Not measured again | See disk-and-reads.md: a phone that posts and reads syncs its order file apart from the round. |
| Twice the saved posts | 1.06 to 1.08 times | 16 posts form one range, whose steps run in series. A single post already takes over half as long as that range, for two syncs, two signatures and four verifications. |
| 6,000 posts a second in one channel | 39b34fda, idle: 4,000 | The author's protocol thread; not measured after it lost a quarter of its time. Once the index outgrows its cache, lookups of post ids are about 40% of an author that uses keys. |
| 3,000 in 50 channels | 39b34fda, idle: 1,000 | 1.2 ms for each post and node at 600 a second. Ranges are small, so signatures have 12%; headers and their dependencies have 15%. |
| 2,000 in 500 channels | 39b34fda, idle: 200 | 5.6 ms for each post and node at 130 a second, start included. Each header names all channels, and the tick (8%), the device stream (6%) and the overlay's repair (4%) scan them. |
| Twice the reads | Not measured again | See disk-and-reads.md. |
| Loopback catch-up; `direct-channels` | Not measured here | A cold catch-up has a return's profile. See idle-channels.md for the second. |

## First

- Skip the lookups of a post's id where the node has just drawn it at random, and look up the others once.

## Next steps, largest first

1. **Compiled code at the start.** Half of a return is the JVM's own work, so half the CPU time needs ahead-of-time compilation.
   Trimming the product's code yields about 1% for each change.
2. **Fewer heartbeats on lazy links.** With their announcements and statuses they are about 13% of a busy node. The failure detector's deadlines depend on their interval.
3. **Ticks on the wall clock's grid.** 4 to 6% on one host, and perhaps more where processes share a core and a tunnel. Check the load delay, which measures the ticks' lateness.
4. **Headers that do not grow with the channel count.** Every message repeats its author's last post in all other channels. Repeating
   that only in every nth message would need readers above a floor to wait for the next complete one. This limits 500 channels.
5. **The scans that remain in a tick.** Idle channels and a stable overlay are [paced](../decisions/paced-ticks.md). A return's tick still scans its feeds for evidence,
   and `Publisher.storeFrontier` could leave a save's critical path. A third of the measured idle second is the compiler, and a quarter the testbed's status call.
6. **The cost for each feed.** Signatures are 7% of a return, comparing heads 3%, evidence 3%, claiming spans 3% and `DependencyReporter` 3%.
7. **RSS.** An archive of only the loaded classes trades 6 MiB for 2% of a short return, and a smaller heap 3 MiB for 3% of a long one.

## Not run

`shared_core_fleet.py`, and live messages of 100 B and 60 KB.

## A test with an incomplete oracle

`RandomFaultTest` with `-Dbaltic.seedCount=200` failed 3 seeds before the batches, and 5 with an early form of them. See push-batches.md.

# Plan: CPU time of the data path

State and figures: [data-path-cpu.md](../decisions/data-path-cpu.md), [push-batches.md](../decisions/push-batches.md) and
[live-message-cost.md](../decisions/live-message-cost.md). Nothing is left as a patch. `DataPathCostTest` counts wake-ups, encodings, frames, reads and syncs; lower its limits with each gain.

To compare builds, start `measure_cpu.py` for each at the same time, with different ports. Runs one after another differ by 10%.
In its small fleet every laptop is an author and a holder. In a large one, most only follow.

## First

- Repeat the comparisons in docs/performance.md on an idle machine. The library still saved fewer 1 KB posts than 4dfb187f in two of three runs.
- Find each sustained rate with one `measure_post_rate.py` at a time on an idle machine. Check whether `PostAdmission` refuses posts in one
  channel that 4dfb187f would have saved.

## Next steps, largest first

1. **Compiled code at the start.** Half of a return is the JVM's own work, so half the CPU time needs ahead-of-time compilation.
   Trimming the product's code yields about 1% for each change.
2. **Fewer heartbeats on lazy links.** With their announcements and statuses they are about 13% of a busy node. The failure detector's deadlines depend on their interval.
3. **Ticks on the wall clock's grid.** 4 to 6% on one host, and perhaps more where processes share a core and a tunnel. Check the load delay, which measures the ticks' lateness.
4. **Headers that do not grow with the channel count.** Every message repeats its author's last post in all other channels. Repeating
   that only in every nth message would need readers above a floor to wait for the next complete one. This limits 500 channels.
5. **Deadlines for the scans of each second. Not started.** Some 20 `runMaintenance` methods also serve as retries and as fallbacks for
   missed events, so each needs its own audit. They are 8% of an idle second with 3 channels, and 6% under load with 500.
   `LogPruner.scheduleChecks` has a wake-up of its own, which could share the protocol's tick. A third of the measured idle second
   is the compiler, and a fifth is the testbed's status call.
6. **The cost for each feed.** Signatures are 7% of a return, comparing heads 3%, evidence 3%, claiming spans 3% and `DependencyReporter` 3%.
7. **RSS.** The class archive has the commands and the HTTP server too. A smaller heap trades 6 MiB for 5% of a return.

## Not run

`shared_core_fleet.py`, and live messages of 100 B and 60 KB.

## A test with an incomplete oracle

`RandomFaultTest` with `-Dbaltic.seedCount=200` failed 3 seeds before the batches, and 5 with an early form of them. See push-batches.md.

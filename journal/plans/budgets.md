# Plan: a phone's budgets

Items 2 to 6 of the issue exist in the library, HTTP, the commands and the dashboard ([decisions](../decisions/phone-budgets.md), docs/budgets.md).
Item 1 does not.

## Figures
Real processes on loopback, on a busy machine, by `scripts/benchmarks/measure_phone_budget.py`.

| Target | Result |
| --- | --- |
| 500 MB a month on demand | 225 to 235 KB for a session of 60 s (3 sessions), so 202 to 211 MB at 30 sessions a day. Three pages are 150 KB of it. Always online, 530 to 690 bytes/s would be 1.4 to 1.8 GB, which misses the target. |
| The newest page within 1 s | At most 64 ms. No shaped link was measured. |
| Ten turnovers of 500 MB | Run with 100 MB only. From the second turnover the directory averages 0.99 to 1.00 of the limits, but peaks at 1.07 to 1.12, **above the 10%**. The device stream, log of writes and reserve are about 6 MB of that, which should not grow with the limit. Starts take 0.42 to 0.46 s and catch-ups 0.38 to 0.75 s, without a trend. |
| The metered phone's case | Passes: the phones downloaded 280 and 83 KB. The post took 35.6 s to save. |
| 2,000 histories without a wrong answer | **Not met.** 286 of the 300 seeds from 3000000000000 pass at f7feca9f. |
| A recorded load with these options | Not run; the workload format has no such options. |

## Next steps
1. Trace and fix the failing histories. Seeds change with the timing of any commit, so run 300 again (6 minutes on two threads).
   The numbers below are added to 3000000000000. Seeds 56, 114, 235 and 254 are fixed; [the traces](../bugs/retention/budget-histories.md) have the state of the others.
   - The repeats and the wrong pages are [fixed](../decisions/repeats-at-caches.md). At 54cc6b55, 297 of the 300 seeds from 3000 pass. The others:
     - 3114, `gap` and `order`, without a cache: a retry on a new branch follows posts in another channel, which follow the original's successors. The
       reader has the retry first, and `StreamMerger` does not hold the successors of the original, which has no offset. Holding them alone would be a cycle.
     - 3207, `device_order`, untraced.
   - Four `false_pruned` (7, 71, 219, 285). In those that I read, a cache reports a gap although its reader has had every message. Untraced.
   - `false_caught_up` (235), on a device without a limit, with `since`, wrong clocks and a migrated store. Peers were on demand; whether that matters is unknown.
   - Seen only before the landing, and not fixed: `device_order` (69), under the same conditions as 235.
   - Likewise `silent_pruning` (86), on a device without a limit: it loses its store, refetches the same own messages, and so an old cursor stays
     valid. Probably `FloorGaps` lets the recent first opening cover the pruned floors, so that reader is told nothing.
2. Item 1. Eviction added no kind of floor, but no class was merged. Extend `ProvisionalFloors` into one `FeedBounds` that takes over the floor logic
   of `RangeVerifier` and the `since` checks of `PreviewFetcher`, `MissingFeeds` and `DependencyEvidence`. Then delete `OfferFilter` and
   `FloorNegotiator.Host`. I estimate about 120 deleted lines, and not several hundred.
3. Run the storage measurement with 500 MB (it needs about 26 GB), and the traffic behind a shaped link.
4. Let a cache become a holder again without deleting its directory. Filter a peer's page by `since`. Give the simulator's store the cache mark.
5. `retire` once exited with 1 after 30 s in `retire_paused_counts_pruned_holders` (1 of 5 runs). Nothing was lost. Untraced.
6. Name the values 6 (`METERED`) and 7 (`LAST_RESORT`) of `Recruit.Kind` in replication.proto. The codec uses the numbers, so only the schema lacks them.

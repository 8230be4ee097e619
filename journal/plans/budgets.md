# Plan: a phone's budgets

Items 2 to 6 of the issue exist in the library, HTTP, the commands and the dashboard ([decisions](../decisions/phone-budgets.md), docs/budgets.md).
Item 1 does not.

## Figures
Real processes on loopback, on a busy machine, by `scripts/benchmarks/measure_phone_budget.py`.

| Target | Result |
| --- | --- |
| 500 MB a month on demand | 225 to 235 KB for a session of 60 s (3 sessions), so 202 to 211 MB at 30 sessions a day. Three pages are 150 KB of it. Always online, 530 to 690 bytes/s would be 1.4 to 1.8 GB, which misses the target. |
| The newest page within 1 s | At most 64 ms. No shaped link was measured. |
| Ten turnovers of 500 MB | Being measured with 100 MB. |
| The metered phone's case | Passes: the phones downloaded 280 and 83 KB. The post took 35.6 s to save. |
| 2,000 histories without a wrong answer | **Not met.** 291 of the 300 seeds from 3000000000000 pass. |
| A recorded load with these options | Not run; the workload format has no such options. |

## Next steps
1. Trace and fix the failing histories. Seeds change with the timing of any commit, so run 300 again (6 minutes on two threads).
   - Five `false_pruned` (3000000000071, 202, 210, 274, 294). In 202 and 210 a cache reports a gap although its reader has had every message. Untraced.
   - `duplicate` (158): a cache is restored from a backup, and a cursor of the replaced store lies below the floor. The reader gets `pruned`
     instead of `offset_mismatch`, and then repeats a message. A guess: the tombstone with that offset's prefix hash was dropped.
   - `silent_pruning` (86), on a device without a limit: it loses its store, refetches the same own messages, and so an old cursor stays
     valid. `FloorGaps` lets the recent first opening cover the pruned floors, so that reader is told nothing.
   - `device_order` (69) and `false_caught_up` (235), on devices without a limit, with `since`, wrong clocks and migrated stores. Peers were
     on demand in both. Whether that matters is unknown.
   - The checker counts, and does not report, a cache's second delivery of a post that was signed again (8 in 300 seeds). The promises have no such exemption yet.
2. Item 1. Eviction added no kind of floor, but no class was merged. Extend `ProvisionalFloors` into one `FeedBounds` that takes over the floor logic
   of `RangeVerifier` and the `since` checks of `PreviewFetcher`, `MissingFeeds` and `DependencyEvidence`. Then delete `OfferFilter` and
   `FloorNegotiator.Host`. I estimate about 120 deleted lines, and not several hundred.
3. Run the storage measurement with 500 MB (it needs about 26 GB), and the traffic behind a shaped link.
4. Let a cache become a holder again without deleting its directory. Filter a peer's page by `since`. Give the simulator's store the cache mark.
5. `retire` once exited with 1 after 30 s in `retire_paused_counts_pruned_holders` (1 of 5 runs). Nothing was lost. Untraced.
6. Name the values 6 (`METERED`) and 7 (`LAST_RESORT`) of `Recruit.Kind` in replication.proto. The codec uses the numbers, so only the schema lacks them.

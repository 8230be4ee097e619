# Plan: a phone's budgets

All six items of the issue exist ([budgets](../decisions/phone-budgets.md), [one class for a feed's start](../decisions/feed-bounds.md), docs/budgets.md).

## Figures
Real processes on a busy machine, except for the histories. docs/budgets.md has the figures of `scripts/benchmarks/measure_phone_budget.py`.

| Target | Result |
| --- | --- |
| Ten turnovers of 500 MB within 10% | Met in one run at 0f3bbc96: peaks of 0.960 to 0.977 of the limits. It took an hour on two cores. With 100 MB, an earlier run peaked at 1.07 to 1.12. |
| 500 MB a month on demand | 245 to 257 MB, projected from three sessions. An earlier build took 202 to 211 MB. Sessions of 30 s take as much as those of 60 s, so about 50 KB more follow the post once; untraced. |
| The newest page within 1 s | Behind a token bucket without added delay, in a script that was not kept: 0.11 to 0.14 s at 5 Mbit/s, and 0.25 to 0.38 s at 1 Mbit/s (three each). |
| The metered phone's case | Passes: the phones downloaded 229 and 114 KB. The post took 36.4 s to save. |
| 2,000 histories without a loss or wrong answer | **Not met.** [Of 3,500](../measurements/release-histories.md), none had a loss and six had a wrong answer. After their fixes, 1,997 of 2,000 new ones pass at a59a9495, again without a loss: one has a duplicate, one a stall, and one an error of the model. |
| A recorded load with these options | Run with `scripts/bugs/record`; its one difference from the docs, an unreported backfill behind a gap, is now documented. |

## Next steps
1. Fix [the three failures from seed 3000043000000](../bugs/retention/budget-histories.md#2000-seeds-from-3000043000000-at-a59a9495), and the repeat in pages of two holders. Then run 2,000 new seeds on one commit (about 35 minutes on five cores).
2. Check a cache with a restored author's earlier branch that ends below the evicted floor. By reading, the cache takes it for an ancestor, and its readers get no `PRUNED` until a post merges that branch. The model would not notice.
3. An author that lacks a part of its feed marks every later post as a possible repeat, so a cache with a full filter takes them as backfill. A post with a generated id could omit the mark.
   That decision must be stored with the draft: otherwise a draft that is signed again after a power loss differs from its first signing, and forks the feed. Posts with a key would keep the mark.
4. Let a cache become a holder again without deleting its directory. Give the simulator's store the cache mark and eviction.

Rejected: filtering a peer's page by `since`. A timestamp alone excludes nothing, so the filter would omit owed messages of an author with a slow clock from a complete page.

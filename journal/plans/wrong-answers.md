# Plan: the open wrong answers

Three patches fix wrong answers of [the closing runs](../measurements/closing-runs.md). None is applied, because none has had the full
test suite. Apply each with `git am -3`, update `docs/known-issues.md`, and run the random histories before any speed work.
Each has tests that failed before its fix, and its own journal entry.

| Patch | Base | Fixes | Not run |
| --- | --- | --- | --- |
| [overtaken-history.patch](overtaken-history.patch) | 788a2615 | F and G: the device stream stores how far it has passed each floor. 180 random histories pass. | Full suites, scripts, the cost of its sync |
| [holding-epochs.patch](holding-epochs.patch) | 788a2615 | H: holding times name the clock's epoch. Backups of earlier releases remain exposed. | The original seed, scripts |
| [budget-histories.patch](budget-histories.patch) | 788a2615 | A false `caughtUp` (235), repeated posts in pages (56, 114, 254), and pages that mix a fork's branches | Full suites, the 300 seeds |

- The first patch conflicts in `OpenHistoryBugsTest` and `closing-runs.md`, and the second in `CHANGELOG.md`.
- With the first patch, a dependency that was passed while its own channel was paused or unfollowed no longer counts. Check that against the order promise.
- The second commit of `holding-epochs.patch` overlaps a4a36360, which fixed J. It also syncs entries that are written after their checkpoint; keep that part.
- `holding-epochs.patch` shortens a fixture of `FormerHistoryTest` by the new epoch's eight bytes. Its assertions are unchanged.

No patch exists for I (88700280), or for the histories with budgets 7, 13, 142 and 179, which still fail with the third patch.
The other seeds of [that list](budgets.md) were not run with it, or no longer reproduce.

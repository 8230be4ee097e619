# Plan: apply the fixes of the surviving cursor and the on-demand stall

[The patch](surviving-cursor.patch) has two commits on 73051cc4, with their tests, docs and journal entries. Their code is independent.

```sh
git am -3 journal/plans/surviving-cursor.patch
git rm journal/plans/surviving-cursor.{md,patch} && python3 scripts/index_journal.py
```

After a conflict in docs/known-issues.md, keep main's file and delete the fixed bug's row.

## The rules
1. **A gap is valid only in the log that wrote it.** Its record stores a random salt, which its offset adds to the prefix hash. A cursor at or behind a lost log's gap gets `OFFSET_MISMATCH`.
   Existing gaps have the salt 0 and keep their cursors. The salt takes the reserved header flag 32, which builds without the patch reject: if store version 5 has been released by then, decide whether to raise it.
2. **A neighbor that neither follows nor fetches a channel can be recruited.** That now includes a device that has unfollowed an on-demand channel with an unsaved post. The unfollow itself starts no download.

## Run
All on aac4fc0c with the patch, before its rebase. The histories are simulated.

| Test | Result |
| --- | --- |
| The two cases in `BudgetHistoryTest` | Each fails without its fix, and passes with it. |
| The store's tests, with the first commit | Pass. |
| `-Pfast` in the protocol and the store; 230 selected tests of replicas, streams, cursors and released stores | Pass. |
| 70 histories with budgets from seed 3000000920000 | All pass, with 322 `PRUNED` errors. |
| Seed 3000000401035 | Passes, but was not run on aac4fc0c alone, so its timing may have changed. |

## Not run
- `mvn verify`, real processes and `check_upgrade.py`. `-Pfast` reached my timeout before the transport, node, testbed and CLI modules had reported.
- A second reading of two changed tests: the cursor's expected failure required `PRUNED` and now requires `OFFSET_MISMATCH`, and `FloorTest` required a gap to have its predecessor's hash.
- A test that a cache, an evicting device or one with a delayed follow refuses the new recruit request.

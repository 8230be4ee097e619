# Random histories before release 0.2.0

All ran in virtual time, on new seeds. [The entry on budgets](../bugs/retention/budget-histories.md) has each failure's cause.

| Seeds | Commit | Result |
| --- | --- | --- |
| 1,500 with budgets, from 3000041000000 | 39b34fda, with the fix of the stale attachment policy | Five wrong answers of three kinds, and two errors of the model |
| 2,000 with budgets, from 3000042000000 | a9cfcd77 | One wrong answer, and five errors of the model |
| 2,000 with budgets, from 3000043000000 | a59a9495 | 1,997 pass. One wrong answer and one stall, both open, and one error of the model |
| 500 without disk faults, from 41000000 | 5bddcd10 | All pass |
| 500 without disk faults, from 42000000 | 482afa14 | All pass |
| 500 with disk faults: 250 each from 1000041000000 and 1000041000500 | 5bddcd10 | All pass |
| 250 with power losses, from 2000041000250 | 5bddcd10 | All pass |
| 250 with power losses, from 2000042000000 | 482afa14 | All pass |
| 300 with attachments, from 4000041000000 | 9371aeaf | All pass |

None had a loss, and only that one had a stall. In a few histories, the model ran `forget-backlog` for posts that waited for an unreachable predecessor.
The first 1,000 seeds with budgets had no wrong answer, and the next 500 had five. So a clean run of that size shows little.

## Later runs with all features

| Seeds | Commit | Result |
| --- | --- | --- |
| 300 from 5000000500000 | b5933eaa | One error of the model, seed 5000000500176 |
| 490 from 5000000500300 | d121ed86, with the fixes of the outbox and of private streams | All pass |
| 450 from 5000000500790 | a15267ea, with the fix of empty replicas | A wrong order (5000000501006), an error of the model (5000000501081), and 5000000501184 |

In seed 5000000501184, all six stores are erased, and an author runs `forget-backlog`. A member then goes from `behind` to `current` with the same
messages. The author's release may have ended that member's evidence, which the model does not allow for. That guess is not checked, so the failure stays open.
On fdc11581 the seed has other steps and passes, without a fix.

On 59303916, 498 of 500 seeds from 5000000800000 pass. 5000000800294 (`plaintext` in `wal`) and 5000000800427 (`silent_jump` in a device stream) were not traced then. The first is in `UntracedHistoryTest`, and the second is [fixed](../bugs/order/gap-overtakes-held-messages.md).

Seed 5000000800294 fails on 5b88faf7 and passes on 1f8934bb. No fix is known, so its test prints `UNEXPECTED PASS` and no longer shows the bug. In the failing trace, d5 is a cache of 8,477 bytes
with a new store, and the check finds the post in `wal` 91 s after d5 has read it. A guess that is not checked: the post was evicted, and the store had not yet been idle for the 2 s after which it deletes `wal`.

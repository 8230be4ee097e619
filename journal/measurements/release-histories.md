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

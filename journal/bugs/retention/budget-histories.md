# Wrong answers in random histories with budgets

Seeds are added to 3000000000000. They ran on the classes of b9538049, with the changed classes in front of them.

## Fixed
| Seeds | Cause | Rule | Test, seen to fail without the fix |
| --- | --- | --- | --- |
| 235, `false_caught_up` | A follower with `since` fetched the history below its floor for its peers. `FeedMatcher` hid a side branch of release 0.1.0 too, since a floor covers timestamp 0. | A message without a timestamp starts no hidden branch, as `findFloor` never excludes one. | `HiddenBranchTest.deliversSideBranchWithoutTimestampsBelowFloor` |
| 56, 114, 254, `page_duplicate` | A holder served every copy of a post that was signed again. The reader removes repeats only within one page. | A served page has only the earliest copy, as a local page has. | `ForkTest.servesRepeatedPostToPeersOnlyAtItsEarliestCopy` |
| None; found by reading | `ReadJob` merged consecutive sequence numbers of different branches into one range, which repeated one message and omitted another. | Only feeds with one branch are merged. | `BudgetTest.pageKeepsConsecutiveSequenceNumbersOnTheirOwnBranches` |

The four seeds pass with the three fixes. 235, 56 and 114 were seen to fail before; 254's failure is from the plan.
Wrong guess for 235: that an on-demand holder withheld its heads. The fault needs no budget.

Costs and limits:
- Pages and previews of a feed with several branches take one range, and so one credential, per message. Not measured.
- A branch without timestamps that a store has already hidden stays hidden until `since` is 0.
- The simulator's log and `FakeLog` still serve every copy.

## Open
| Seeds | What is known |
| --- | --- |
| 13, 179, `page_duplicate` | The repeated post is the reader's own. In 13, the first page comes from a peer with the later copy, and a further page has the earliest. Probably that peer lacks the earliest copy. Using only holders' pages, or one peer for all pages, was not tried. |
| 142, `false_complete` | Its `page_duplicate` is gone. A guess: `findStoredIds` drops the peer's copy because of a stored repeat that has no offset, which the local page omits too. |
| 7, `false_pruned` | Reproduced, but not traced. 71, 219 and 285 were not run. |
| 16, 74, 246, `duplicate` | Not run. A bounded cache cannot decide this alone. An untried rule: a cache that has dropped tombstones asks a holder whether a post on a new branch has an earlier copy. |
| 69, 86, 158 | No violation at b9538049, even without these fixes, so there was no failure to trace. 69 had the conditions of 235, and may have had its cause. |

## Test results
`DiskLogContractTest`, `ForkTest` and `HiddenBranchTest` of the store, `HistoryOrderTest`, `BudgetTest` and `ExcludedHistoryTest` pass (77 tests).
The whole suites and the 300 seeds were not run, so the README's known issue is unchanged.

# A branch that every disk has lost keeps a reader behind (open in part)

`RandomFaultTest` failed 10 of seeds 0 to 599 on bc3228e1 (simulated). In each, one reader stayed `behind` on evidence of a message that no device had.
No reader was `caughtUp` wrongly, and `forget-backlog` ends the state. Added trace output showed what made each position final.

| Seeds | The lost message | Verdict |
| --- | --- | --- |
| 24, 45, 219, 446, 560 | Its author had reported it or a lost ancestor as saved, or had recovered it. | The test was wrong: promise 2 requires `behind`. [It is replaced](../../measurements/replaced-tests.md#lost-saved-messages-repairs-and-holding-times-without-an-epoch). |
| 168, 263, 539 | Unsaved, and served by its author, whose saved length belonged to another branch. | The product is too cautious. |
| 117 | Unsaved. A lower saved length made the whole feed's evidence final. | Likewise. |
| 156 | Unsaved, and offered for 9 s. The 15 s of offers count for the whole feed. | Likewise. |

**Cause of the last five.** A status has a saved length without a branch, and `EvidenceWitnesses` decides finality for a whole feed. A reader that lacks a head
cannot tell where its branch forks from the log, and so whether a saved message precedes it.

| Option, by reasoning only | Why not |
| --- | --- |
| Retract whatever is above the saved length | The length alone is then the evidence, and a fork of that length satisfies it. The reader would be `caughtUp` without a saved branch whose holders are away. |
| Witnesses and offer times for each position | It covers only 156. |
| A status names the author's unsaved head | It covers three seeds, and needs a new field and a rule for the ancestors of that head. It is the next step if this is seen outside a test that erases or truncates a disk about every second. |
| Excuse every lost message in the test | It would hide [the earlier fault](evidence-of-unsaved-message.md), as a second reading found. |

**Test.** `RandomFaultTest.readerCatchesUpAfterAnUnsavedBranchIsLost`, an expected failure. Changes of timing let those five seeds pass, and at 0ec699f0 seeds 146, 153 and 381 of the 600 stay `behind`;
they were not traced. `BacklogEvidenceTest.retractsLostSideBranchAfterARestart` shows one cause independently of timing.

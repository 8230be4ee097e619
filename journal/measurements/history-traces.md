# Traces of the failing random histories

A model ran 46 listed seeds on 0a75293c and on the branch that became 18ff2231, and 13 of them on c75b4b0e. All runs are simulated. Twelve
seeds failed on at least one of those builds. The other 34 passed on each, so they could not be traced, and may only be hidden.

| Seeds | Cause | Result |
| --- | --- | --- |
| 22170685 | The holders of a pruned post were forgotten during a wait. | [Fixed](../bugs/retention/pruned-post-never-saved.md). |
| 31070353 | A branch was pruned before its merge. | [Fixed](../bugs/retention/branch-pruned-before-merge.md). |
| 14070867, 91001308, 91003180, 91003382 | The author and every holder lost a saved post. The author has evidence of it, and signs no successor. | The model was wrong; see below. |
| 77102561 | One peer's floor was taken, and lowered after later messages were delivered. | The cause of [9200159](../bugs/retention/sole-witness-floor-order.md), whose fix 0a75293c lacks. |
| 8200351, 95000911 | Not traced again. | Fixed [earlier](../bugs/order/undelivered-prefix-fetched-again.md), and with the [floor requests](../bugs/retention/dropped-floor-request.md). |
| 91002609 | A restored backup had three drafts, which were signed again after two later posts, when peers had pruned the originals. | No fix attempted. It fails only on 0a75293c. |
| 12170038 | Two posts both follow floors, and the later has a clock that is 400 days behind. | It fails only on c75b4b0e, which lacks the inherited dependencies that order such posts. |
| 12170909 | It exceeds the limit of 120 s on 0a75293c. | Not traced. |

**The model's error.** An author cannot tell lost holders from offline ones, and promise 2 lets only the messages or an operator erase evidence.
A successor with the same sequence number would fork the feed knowingly. The model now runs `forget-backlog` if the author is `behind`
and no holder of one of its saved posts is online, and then requires the save within 30 s. All four seeds pass with that alone.

# The histories that failed on earlier commits

`OpenHistoryBugsTest` listed 43 seeds that "may pass only because the timing has changed". All 43 pass on bc3228e1 (simulated, one run each), and on 53c3964e.
A passing seed proves no fix, so a model compared each with the journal. No seed was run again on its old commit.
They are now regression seeds of `RandomHistoryTest`, with `-Dbaltic.slowHistories=true`. `…` stands for 100000000.

## Traced, with a fix and a directed test

| Seeds | Fix |
| --- | --- |
| 5121 | [An untimed repeat](../bugs/retention/untimed-repeat-before-pruning.md) |
| 8200351 | [An undelivered prefix](../bugs/order/undelivered-prefix-fetched-again.md) |
| 22170685 | [A pruned post](../bugs/retention/pruned-post-never-saved.md) |
| 31070353 | [A branch pruned before its merge](../bugs/retention/branch-pruned-before-merge.md) |
| 9200159, 77102561, …2017 | [One peer's floor](../bugs/retention/sole-witness-floor-order.md). Its remaining case is now [backfill](../decisions/backfill.md). |
| …4250 | [An unreadable holder](../bugs/retention/unreadable-holder-revives-pruned.md) |
| …4020 | A read of a log that cannot open now fails with `DAMAGED`: `StoreFaultStreamTest`. |
| 1000088300080 | [A restored clock](../bugs/retention/restored-clock-prunes-new-messages.md) |
| 12170038 | Inherited dependencies; see [the traces](history-traces.md). |
| 14070867 | The model was wrong; see [the traces](history-traces.md). |

## A later fix matches the recorded cause, by reading only

| Seeds | Recorded cause | Fix |
| --- | --- | --- |
| 6172011, 7070429 | A branch is pruned before its merge, without a gap. | [The merge names it](../bugs/retention/branch-pruned-before-merge.md), and [its gap is reported](../bugs/retention/pruned-branch-silent-gap.md). |
| 3070947, 8071067 | The author of a skipped private post is removed or not yet added. | [Former members' posts](../bugs/private/former-member-posts-skipped.md) |
| 10170048 | Only paused carriers visit the archive. | [Paused followers](../bugs/retention/paused-followers-hide-posts.md) |
| 5170708 | A cycle of retries. | [The retry waits for its original](../bugs/order/retry-cycle-order.md). |
| 21070687, 51001167 | Pages repeat a post; in the first, it was signed twice. | a4575765, and [previews](../bugs/order/preview-repeats-post.md) |
| 12170909 | The test hangs on its only thread. | Finding K of [the closing runs](closing-runs.md) |

## A stall that the known issues list

| Seeds | Row |
| --- | --- |
| …2231 | An author recovers unsaved posts, and then every copy is lost. |
| 6170402, 15170138 | The device stream waits for a private channel's key. By reading only. |

## No fix is attributed

1030, 3072758, 3174598, 4170158, 7081265, 7170978, 7171615, 9070347, 10080400, 12072095, 12172269, 13070976, 15080607, 20070147, 31070091,
77100262, 77100903, 77100921, 77102660. They failed before the rules for backfill, floors and dependencies, and
[most were never traced](../decisions/random-histories.md#what-is-open). Only the rate of new seeds says whether their kinds remain.

## New seeds

On bc3228e1, simulated. The tester, another model, ran the seeds of the third column.

| Features | Seeds | The tester's seeds | Failures |
| --- | --- | --- | --- |
| No disk faults | 258 from 39100000 | 1,000 | None |
| Disk faults | 259 from 1000039100000 | 500 | 1000093200412 |
| Power losses too | 258 from 2000039200000 | 500 | 2000039200043 |

Both failures were the model's: a repair ended `behind` without a new offset, as in finding L of the closing runs. Both pass with
[the corrected check](replaced-tests.md#lost-saved-messages-repairs-and-holding-times-without-an-epoch). The run of 900 seeds was ended at 775 to free its cores.
With no wrong answer in 2,775 histories, their rate is below 0.11% at 95% confidence, so the known issues' row with 0.1 to 0.5% is deleted.

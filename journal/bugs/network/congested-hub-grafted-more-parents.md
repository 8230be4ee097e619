# A congested hub grafted more and more parents

Found by `ScaleFailureTest.publicHubKeepsFewChildrenAndIsBypassedWhenItSlowsDown`, after an extra sync had shifted its run. 20 s after its link
dropped to 0.5 Mbit/s, the hub had 32 surplus eager links, against a limit of 30. The test was briefly marked as an expected failure.

**Wrong guess.** That the hub's uplink estimate or congestion level expires, and that it then accepts children. A trace of seed 1 showed a measured
capacity and a route of last resort throughout. Nearly all the links were the hub's own grafts.

**Cause.** The congested link delayed or stopped the parents' pushes, so the hub requested the messages from announcers, and grafted each announcer
for 10 s. Only a duplicate push ends such a lease early, and hardly any push arrived. Each further eager link added forwarded pushes and route updates to the saturated uplink.

**Fix.** `SpanningTree.onRepaired` adds no second parent while the member's own link is congested and it has more than 8 channels. Repairs still count against a silent parent, which is still replaced.
[An earlier trial](../../decisions/uplink-probe.md) of this rule was judged by the hub's lag, which it did not change, and was dropped.

| Seeds 1 to 6, simulated | Surplus links at 30 s | Most, sampled every 2 s from 10 to 50 s | Live p99, ms |
| --- | --- | --- | --- |
| Before | 32, 0, 0, 7, 32, 0 | 38, 1, 1, 22, 33, 15 | 301, 272, 346, 346, 350, 248 |
| Only while `OVERLOADED` (not chosen) | 0, 0, 0, 7, 2, 0 | 3, 1, 1, 22, 20, 15 | 286, 272, 346, 346, 352, 248 |
| After | 2, 0, 0, 0, 0, 0 | 2, 0, 1, 6, 1, 6 | 288, 272, 344, 327, 356, 248 |

Without the condition on the channel count the hub's figures are the same, but extended fault seed 124160 failed with `incomplete_after_60_s`. That rule suppressed a single graft
in that run, which [passes only narrowly](../../decisions/random-faults.md) and depends on timing. Exempting relayed links or symmetric NATs did not help. The chosen rule is limited to the case
that was measured to do harm; it does not give that seed more margin.

**Cost.** Such a member whose parent really forwards nothing gets three messages by request before it changes parents, instead of one before a repair graft.

**Not changed.** In the traced runs the slow uplink stays busy with statuses and statements for the 30 channels, up to 300 frames of each in a second.

**Tests.** That test, as it was in release 0.2.0, and `CongestedGraftTest.repairAddsNoEagerLink`.

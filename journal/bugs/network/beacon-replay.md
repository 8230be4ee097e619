# Replayed beacons kept two dead directories elected

Found by a model that read the code. In a test of 200 members, a faulty one replayed both roots' beacons and dropped all searches, and new crews did not meet.

**Cause.** A token proves that the root was alive once, not that it is alive.

**First fix, now deleted.** Members stored the last beacon of each expired root, and answered an earlier one with it. That failed if the whole fleet had stopped together with both roots.

**Options.** Only the last was built.

| Option | Why not |
| --- | --- |
| A timestamp in the certificate | Clocks may be wrong. |
| Flood a nonce that the root must sign | Thousands of members would flood at once. Any rule that suppresses them can be triggered with recorded nonces. |
| Flood a signed accusation | Among 60,000 members one always has a bad link, so roots would change without end. |
| Accept a root only from two neighbors | It does not spread through a large, sparse overlay. |
| **Each member probes for itself, and only if its own searches or a neighbor's probes fail** | |

**Fix.** `RootMonitor`. With a live root, the first neighbor that gets a reply, or forwards one, ends the spread. With a dead one it reaches everybody, and a member rejects the
root once at most one neighbor disagrees. The rejection names the member, not the process, since the recording may cover several.

A rejection can be wrong, if all replies of a live root are lost. A member could then elect itself and conclude from an empty table that it is alone: a stall would become a false
`caughtUp`. So a root is inconclusive while it, or two of its neighbors, reject another, and a rejection ends after 20 s.

**A wrong guess.** At first the root itself answered the probes. Among 300 members, a live root that lost 90% of its replies was rejected by 41, and one that sent
half of them 10 s late by 266. An overloaded root would have been deposed again every 20 s. Now its neighbors answer for it, and congestion counts as an answer (`RootMonitorTest`).

**Limit.** Replies are not signed. A member that forges them, instead of dropping searches, is not detected, with or without a replay.

**Tests.** `BeaconReplayTest`, whose expected failure now passes, also with network seeds 2 to 10.

**A second bug.** The probes changed the timing of `OverlayTest.deputiesMerge...`, which then failed. The member that had merged two components released that link as surplus
10 s later, and the deputies had to merge them again. Before the change, 1 of 16 seeds failed in the same way. A member now keeps its two latest such links.

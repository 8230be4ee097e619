# A source whose link is busy with comparisons is within reach

**Problem.** Two phones joined one holder (1 Mbit/s, 10 channels, 1,200 named authors each). After 62 s they reported `caughtUp` in 6 and 5
channels that had 0 to 63 of 1,200 messages (real processes, 4dfb187f, one run).

**Cause.** The timeouts belong to a channel, but the queue belongs to the link. While other channels' statements filled it, three of them
expired: 15 s for a seed, 2 s for further comparisons beside a current peer, and 10 s for an offer.

| Option | Result |
| --- | --- |
| Wait for every uncompared peer | Not built: a faulty peer would prevent `caughtUp` for ever, and expired offers are not covered. |
| Send names on the bulk lane | Not built: it shortens this trigger, but many heads or a slower link remain one. |
| Measure progress on the link | Chosen. No false claim in the same case; 421 messages after 62 s, 414 before. |

**Rule.** A peer that is uncompared, or whose offers have expired, is awaited while its link has delivered a comparison's item within 15 s.
Beside a compared seed that also needs a status with more messages than the seed, the log and the offers explain. Heads cannot be
verified, so they count for 3 minutes after the first item, a new statement or a fetched range.

**Cost.** Simulated `churn30`, 100 devices, seed 1, 23 returns: `catch_up_s` has a median of 6.324 and a maximum of 8.455, with and without the change.
A faulty peer can delay `caughtUp` by 3 minutes for each link, and by longer while it signs new statements within its quota.

**Not covered.** The rule withholds a claim, and withdraws none. A device that reaches the holder only through a waiting peer still times out
after 15 s. Names still delay messages. The first two were [fixed later](../bugs/order/indirect-follower-claims-caught-up.md).

**Test.** `SlowComparisonTest`; its four cases of `awaitsHolderBesideAnEmptyPeer` failed before.

## Second reading: a sole source that leaves, stalls or cannot read

The impossibility argument holds, by a model's reading. If nothing verifiable names the head, a correct source and a false announcer
give the follower the same input. No finite timeout is right for both. It does not cover a source that sends anything verifiable on
the link, as above, or a head that a second member offers. The same argument explains why a retained false head delays `caughtUp`.

The truthful answer is `expiredOfferCount`. Counting only the expired offers of linked peers was rejected: it is 0 again when the source
leaves. `MissingFeeds` therefore remembers up to 256 such heads. They are not stored, so a restart resets the count, and a false head
causes a warning until `forget-backlog`. Two expected failures of `UnverifiedOfferTest` became tests of that answer.

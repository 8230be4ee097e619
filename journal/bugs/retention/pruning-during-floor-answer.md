# A peer that pruned while it answered brought pruned messages back

Found by random history 7000213, on 0a75293c. A follower stored eight messages again that it had just pruned, and kept them for another period.

**Cause.** A peer pruned a position between its check that it held it and its read of the times. It answered "held" with the highest clock, so the follower took the position for a fork.

**Fix.** The peer checks again after its reads, which costs one index lookup. With this fix and that of [journal/bugs/retention/sole-witness-floor-order.md](sole-witness-floor-order.md), the seed passes on that commit.

**Test.** `HistoryFetchTest#fetchesNoPrunedMessageAgainIfPeerPrunesWhileItAnswers`.

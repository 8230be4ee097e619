# since_peer_false_caught_up

- **Found by** a tester, a model: `scripts/bugs/retention/since_peer_false_caught_up.py`.
- **Effect.** A follower whose only peer used `since` reported `caughtUp` with no message.
- **Cause.** A head that could not attach was dropped. Its signed message is now fetched as evidence.
- **Fix.** Rule 2 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#staysBehindWhileItsOnlyPeerHasExcludedStartOfFeed`.

A later lead suspected the same beside a peer that has skipped a backlog. It did not reproduce if the peer has a later message
(`RaisedSinceTest#keepsNewFollowerBehindUntilHolderSuppliesSkippedBacklog`). Beside a peer that has excluded a whole feed, the follower
does become `current`: the peer has only an unsigned floor, which is an announcement that cannot be verified, and no holder is within reach.

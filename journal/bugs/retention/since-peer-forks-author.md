# since_peer_forks_author

- **Found by** a tester, a model: `scripts/bugs/retention/since_peer_forks_author.py`.
- **Effect.** An author with an empty store reused sequence 1 while its holders were online.
- **Cause.** `ForkGuard` trusted a current peer that had excluded the feed. It now requires a holder.
- **Fix.** Rule 3 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#waitsForHolderBeforeReusingSequenceThatItsPeerHasExcluded`.

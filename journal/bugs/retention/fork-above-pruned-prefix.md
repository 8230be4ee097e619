# fork_above_pruned_prefix

- **Found by** a tester, a model: `scripts/bugs/retention/fork_above_pruned_prefix.py`.
- **Effect.** A restored author's saved post never reached followers that had pruned its feed, if the fork's prefix exceeded one range.
- **Cause.** `FeedMatcher.planAppend` dropped a range that ended below the floor, so the next one had no predecessor.
- **Fix.** Rule 4 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `PrunedPrefixTest#attachesForkWhosePrunedPrefixTakesSeveralRanges`.

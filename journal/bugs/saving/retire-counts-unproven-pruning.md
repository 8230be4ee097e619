# `retire` counted peers that had pruned before an upgrade, or had pruned posts of 0.1.0

- **Found by** a tester, a model: `operator/retire_counts_holders_pruned_before_upgrade` and `operator/retire_counts_pruned_legacy_holders`. After the period was extended,
  `retire` exited with 0 on the only holder of ten posts.
- **Cause.** A pruned floor counted as a loss only with a stored proof of a shorter policy, which earlier builds lack. And the clock 0 of a post of 0.1.0 looked older than any period.
- **Fix.** `RetentionRule.isRetained` decides from the floor's clock and the current policy alone. Acknowledgements, polls, `UNSAVED` and archive versions all use it.
- **Cost.** For one period after a policy is signed, a new follower fetches pruned posts of 0.1.0 from any peer that still has them. A peer on 0.2.0 still acknowledges wrongly.
- **Tests.** `RetainedCopyTest.prunedPeersAreNoHoldersWithoutProofOfTheEarlierPolicy` and `peersThatHavePrunedUntimedMessagesAreNoHoldersOncePeriodIsExtended`.

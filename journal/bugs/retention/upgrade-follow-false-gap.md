# upgrade_follow_false_gap

- **Found by** a tester, a model: `scripts/bugs/operator/upgrade_follow_false_gap.py`.
- **Effect.** A follow within 60 s of an upgrade got a needless 410.
- **Cause.** A time window decided which channels the earlier release had followed.
- **Fix.** `StoreUpgrade` records the followed channels at the first start on a store that already has a log.
- **Cost.** None.
- **Test.** `StoreUpgradeTest#marksGapOnlyIfChannelWasFollowedBeforeUpgrade`.

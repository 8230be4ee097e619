# upgraded_pruned_store_gap

- **Found by** a tester, a model: `scripts/bugs/operator/upgraded_pruned_store_gap.py`.
- **Effect.** A reader resumed at an author's sixth post without a 410.
- **Cause.** A store without unpruned messages counted as new, and its channels as first follows.
- **Fix.** `StoreUpgrade` records the followed channels at the first start on a store that already has a log.
- **Cost.** 8 bytes of state for each channel.
- **Test.** `StoreUpgradeTest#marksGapIfEarlierStoreHasNoMessageLeft`.

# pruned_floor_hides_download

- **Found by** the retention tester, a model: `scripts/bugs/retention/pruned_floor_hides_download.py`.
- **Effect.** A stream skipped the rest of a backlog without a 410.
- **Cause.** Requested ranges reached a new pruned floor without offsets. Its successor attached to their branch, which had no pending gap.
- **Fix.** That successor follows a gap if the floor's message has no offset. The skipped messages stay undelivered.
- **Cost.** None.
- **Test.** `PrunedPrefixTest#showsDeferredGapAfterPrunedMessagesHaveReachedFloor`.

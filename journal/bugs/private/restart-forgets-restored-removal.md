# A restart made a restored administrator forget its removal

- **Found by** a tester, a model (`access/restart_forgets_restored_removal`). The removed member read later posts.
- **Cause:** a signer has one change for each device, and the highest version wins. An addition from after the backup replaced the removal,
  which had a slow clock's version. The administrator stored its removal only until the first comparison, here one with a stale carrier.
- **Fix:** each removal is also a permanent statement, which every member applies until an addition names its id
  ([design](../../decisions/permanent-removals.md)). The administrator stores nothing else.
- **Cost:** about 250 bytes for each removal. A restored administrator that adds a member and restarts before it learns of that member's
  removal must add it again, even with a correct clock.
- **Tests:** `RestoredAdministratorTest#removalWithASlowClockOutlastsAStaleComparisonAndARestart`, `PermanentRemovalTest`, and `AdministratorFaults` in the random histories.

# A restored administrator denied a disclosure

- **Found by** a tester, a model (`access/restored_administrator_denies_disclosure`). `keyDisclosed` was false for a device that had read the history.
- **Cause:** `UnsentAdditions` knew only this process's additions, and the backup lacked the earlier one.
- **Fix:** `keyDisclosed` is always true. Any store may be a backup and any peer stale, so no comparison proves the opposite.
- **Cost:** an addition that is undone offline is reported as disclosed, although the device still gets no key.
- **Test:** `RestoredAdministratorTest#removalReportsTheDisclosureByAnAdditionThatTheBackupLacks`.

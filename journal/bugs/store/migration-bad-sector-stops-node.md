# One unreadable log stopped a migration, and with it the node

Found by a tester, a model: `scripts/bugs/operator/migration_bad_sector_stops_node.py`.

A store of release 0.1.0 had a bad sector at the end of one segment. Each start exited, so the other channel's saved posts reached nobody.

**Cause.** `DiskStore.migrateLogs` turned any log's `IOException` into a failure of the store. The timeout for a bad sector counts ticks,
and none passes before the store is open.

**Fix.** The migration continues with the next log and stays incomplete. `LogLoader` opens the log on its next use and reports the error.

**Cost.** The marker `format-2` stays until a start can open every log. Until then each start opens all logs.

**Test.** `MigrationTest.opensWithUnreadableLogAndFinishesAtNextStart`.

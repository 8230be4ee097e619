# One hung roster file stopped all private channels

- **Found by** a tester, a model (`storage/hung_roster_sync_stops_other_channels`).
- **Cause:** `RosterFiles` synced each file under one lock. It also never synced its new directory's entry.
- **Fix:** a lock for each file, and a sync of the parent directory. `StatementCopy` reports a write of over 5 s as a store failure.
- **Cost:** one directory sync in each process that writes a roster.
- **Test:** `RosterFileLockTest`. No test covers the report or the parent's sync.

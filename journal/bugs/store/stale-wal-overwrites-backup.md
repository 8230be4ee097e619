# A leftover `wal` overwrote the posts of a restored backup

- **Found by** a tester, a model: `operator/stale_wal_overwrites_restored_log`.
- **Cause.** An entry names its file by the first 8 bytes, which all histories from one backup share.
- **Fix.** A replay skips a file in which an intact block differs from an inherited entry. A power loss leaves zeros there, and damage leaves no intact block. A truncation is now
  followed by the file's own sync, or a power loss could bring back intact blocks of its own history.
- **Rejected.** A checksum of the preceding bytes in each entry: it misses histories that part exactly there, and release 0.2.0 could not read it.
- **Left open.** If the backup's file ends exactly where an entry starts, the entry is appended.
- **Cost.** One sync for each file that a process appends to.
- **Test.** `WriteAheadLogTest.entriesOverwriteNoBackupOfAnotherHistory`.

# A stale lock hangs the launcher

- **Found by:** A tester, a model.
- **How it showed:** After a reboot, another process had the id of the lock's owner, and every command waited.
- **Cause:** The lock held only a process id.
- **Fix:** On Linux it also holds the start time and boot id. After 60 s, a command runs without the archives.
- **Cost:** On other systems, such a lock delays each command by 60 s.
- **Test:** `LauncherIT#ignoresTheLockOfAnEarlierBootAndRebuildsATruncatedArchive`.

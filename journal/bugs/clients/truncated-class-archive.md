# A truncated class archive crashes every command

- **Found by:** A tester, a model.
- **How it showed:** With the archives cut short, the JVM died of SIGBUS.
- **Cause:** They were renamed without a sync, and never checked.
- **Fix:** The launcher syncs them, compares their sizes at each start, and rebuilds them or runs without.
- **Cost:** Two more processes at each start.
- **Test:** `LauncherIT#ignoresTheLockOfAnEarlierBootAndRebuildsATruncatedArchive`.

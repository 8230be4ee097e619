# A backup by the application released the lock

Found by a tester, a model: `scripts/bugs/clients/in_process_backup_releases_lock.py`.

An application copied its own data directory. A second node then started on it, and 5 of 11 stored posts were overwritten.

**Cause.** A POSIX lock ends when its process closes any descriptor of the file.

**Fix.** `ExternalLock` takes a second lock in `java.io.tmpdir`, which no copy of the data directory opens. If the two processes do not share that
directory, the second one's start changes the time of `lock`, and [the first confirms nothing more](backup-over-running-store.md).

Rejected: a process id in the file, since Android has no `ProcessHandle`; and taking the lock again every second, which a starting node can outrun.

**Cost.** A killed node leaves an empty temporary file, which its next start reuses.

**Test.** `StoreExclusionTest.refusesSecondProcessAfterOwnerHasCopiedTheStore`.

# A holder on a read-only file system does not start

- **Found by** the tester of the recorded check, a model.
- **How it showed.** `node run` exits with "store/lock: Read-only file system", so the intact log reaches nobody. Nothing is overwritten.
- **Cause.** `StoreLock.lockDirectory` opens `lock` for writing, which an exclusive lock requires.
- **Not tried.** A shared lock through a read-only descriptor. It would not exclude a second node with another `java.io.tmpdir`, and both
  would write after a remount. The recovery of unindexed records also writes, and would need a read-only mode.
- **Remedy.** Copy the data directory to a writable disk.
- **Test.** `record/read_only_holder_serves_nothing`, an expected failure.

Fixed by the [read-only store](../../decisions/read-only-store.md).

# A backup was copied over a running store unnoticed

Found by a tester, a model: `scripts/bugs/operator/backup_over_running_store.py`.

After `cp -a BACKUP/. store/`, the holder acknowledged a post whose predecessors the copy had destroyed.

**Cause.** `cp` overwrites in place, and `StoreLock` compared only the identity of `lock`.

**Fix.** The node sets the modification time of `lock` in whole seconds, which `cpio -a` preserves, at its start and in each second with a sync, and every commit compares it.
A token in the file was rejected: it needs space on a full disk, and a descriptor that an interrupt can close.

**Cost.** One more `stat` in each commit. `touch store/lock` stops a node's syncs until a restart.

**Test.** `StoreExclusionTest.failsSyncsAfterBackupIsCopiedOverTheStoreInPlace`.

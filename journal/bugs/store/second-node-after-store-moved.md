# A restore let a second node start

Found by a tester, a model: `scripts/bugs/operator/second_node_after_store_moved.py`.

After `store/` was replaced under a running node, a second process started on the same data directory.

**Cause.** The only lock was in the replaced directory.

**Fix.** [The second lock](in-process-backup-releases-lock.md) is named after the path and the data directory, so it outlasts `store/`. It costs nothing more.

**Test.** `StoreExclusionTest.refusesSecondProcessAfterStoreIsReplaced`.

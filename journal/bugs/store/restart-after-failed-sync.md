# A restart trusted the pages of a failed sync

Suspected by a tester, a model. It was shown only on the tests' model of a disk.

**Cause.** After a failed `fsync`, Linux keeps serving the pages but marks them clean. A process that ended before it had discarded those
bytes left them to its successor, whose own sync succeeded without writing them. It then acknowledged records that a power loss would remove.

**Fix.** An opening writes again the records that no `.index` entry covers, and the updates of `outbox` and `state` that no sync marker covers.

**Cost.** Usually a few kilobytes after a kill, and the whole last segment if its `.index` is lost. A full copy-on-write disk skips it.

**Test.** `FailedSyncRestartTest`.

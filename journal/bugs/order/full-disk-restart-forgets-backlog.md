# A full disk could not record its backlog

Found by a tester, a model: `scripts/bugs/storage/full_disk_restart_forgets_backlog.py`.

A follower with a full disk was `behind` by 2,000 posts, and `current` after a restart.

**Cause.** The evidence could not be appended to `state`.

**Fix and cost.** That write releases [the reserve](../retention/full-disk-blocks-pruning.md).

**Test.** `FullDiskTest.storesStateOnFullDiskAndKeepsItsSpaceFromMessages`.

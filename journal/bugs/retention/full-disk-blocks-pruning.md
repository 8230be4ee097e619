# A full disk could not prune

Found by a tester, a model: `scripts/bugs/retention/full_disk_blocks_pruning.py`.

A holder's disk was full when its messages expired, and it kept all 6 MB.

**Cause.** A pruning writes tombstones, runs, the floor and a checkpoint before it deletes a segment.

**Fix.** `SpaceReserve` keeps the 1 MiB file `store/reserve`. A pruning or a write of `state` that meets a full disk deletes it, and the pruning then merges
no runs. Appends and posts must create it again first, with 2 MiB free, so they cannot take that space.

**Cost.** 1 MiB for each store, and messages are refused up to 2 MiB earlier. Another program can still take the released space.

**Tests.** `FullDiskTest.prunesOnFullDisk`, `storesStateOnFullDiskAndKeepsItsSpaceFromMessages`.

# A restart on a full disk forgot a removal or a revocation

- **Found by** a reader of the documents, a model, and then shown by `access/full_disk_restart_forgets_removal`.
- **Cause:** what the disk refused stayed only in memory. The store's reserve helps once, and another writer can take the space that it releases.
- **Fix:** `ReserveFile` is preallocated and overwritten in place. `RevocationFile` and `RosterFiles` each write to one after a failure, and read it at a start.
- **Cost:** 8 KiB on each device, and 64 KiB on one that has a private channel's file. They hold 93 revocations and about 100 removals; further ones
  stay in memory, as before. A copy-on-write file system may refuse the overwrite. A removal gets there up to 2 s after its arrival.
- **Tests:** `RemovalReserveTest` and `RevocationDurabilityTest#restartKeepsARevocationThatTheFileHasRefused`.

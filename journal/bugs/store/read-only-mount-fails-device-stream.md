# On a read-only mount the device stream failed, and commands found no node

- **Found by** a tester, a model: `storage/read_only_mount_fails_device_stream`.
- **Cause.** The order and `identity/api-address` had to be written.
- **Fix.** `MemoryStreamFiles` keeps the order's changed files in memory, up to an eighth of the heap. The address goes to a private file in `java.io.tmpdir`, which a command
  trusts only if the owner of `identity/` owns it.
- **Same file.** A code review, by a model, found that the order's inherited records were synced without being written again, which does nothing after a failed sync. Those after the checkpoint now are.
- **Tests.** `ReadOnlyDiskTest`, `ApiAddressFileTest`, `DeviceStreamTest.rewritesOnlyTheRecordsThatNoCheckpointCovers`.

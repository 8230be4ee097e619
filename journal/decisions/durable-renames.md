# Durable renames

**Problem**, found by reading. Windows cannot sync a directory, and the JDK renames without `MOVEFILE_WRITE_THROUGH`, so nothing made a rename durable there.
Its sharing violations are plain `FileSystemException`s, which were not retried. Five other classes renamed files themselves, two without any sync.

**Choice.** `Disk.renameFile` renames and then syncs the directory, or on Windows the file under its new name. Calling `MoveFileExW` needs native code, and was not built.

**Limit.** `DurableRenameTest` checks the order of the calls, on Linux. Nothing ran on Windows, so the effect on NTFS after a power loss is unverified.

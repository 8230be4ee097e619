# A full or read-only disk hid the messages that only `wal` had

- **Found by** a tester, a model: `record/full_disk_holder_omits_wal` and `record/read_only_holder_omits_wal`. A reading by a model predicted the third form.
- **How it showed.** The last holder returned from a power loss. On a full disk, 17 to 19 of 32 logs stayed closed. On a read-only one, a follower got 45 of 200
  saved messages and was `caughtUp`. If the entries of `outbox` or `state` did not fit, the store did not open at all.
- **Cause.** The only way from an entry of `wal` to a reader was a write to its file.
- **Fix.** If that write fails, for whatever reason, `WalOverlay` applies the entries to each read of `FileCache`. A log continues in a new segment, and `outbox` and
  `state` write their entries before their next append. The replay no longer spends the reserve, and no longer drops entries after 10 s of write errors.
- **Only for an inherited `wal`.** The entries of the running process include those of a failed batch, which are not durable.
- **Cost.** One hash lookup for each read. While a file is overlaid, each read of it also reads its first 8 bytes, and the entries, at most 8 MiB, stay in memory.
- **Test.** `WriteAheadLogTest.unwritableFilesAreReadWithTheirEntries` and `appendsContinueTheEntriesOnceThereIsSpace`. They replace two tests that required the closed log and the dropped entries.

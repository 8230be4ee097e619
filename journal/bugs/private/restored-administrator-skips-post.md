# A restored administrator's stream skipped saved posts

- **Found by** a tester, a model (`access/restored_administrator_skips_post`). Posts arrived without their authors' additions and keys, and were skipped 30 s later without an error.
- **Cause:** `PrivateReader` took the administrator's roster for complete, although it may be a backup or a new appointee's.
- **Fix:** a timeout no longer skips. It makes the channel's stream and the device stream fail with `unreadable` and a cursor, and only if a readable message follows.
- **Cost:** each reader from an earlier cursor gets that error for a faulty non-member's message, until `release`. Skips that 0.2.0 has stored stay silent.
- **Test:** `ReadablePostTest#restoredAdministratorReportsAPostWhoseAdditionAndKeyItLacks`.

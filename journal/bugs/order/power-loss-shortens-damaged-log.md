# A power loss after a start with a truncated segment changed offsets

- **Found by:** The tester of the [final recorded check](../../measurements/final-recorded-check.md), a model.
- **How it showed:** `messageCount` fell from 20 to 9, and the last cursor got 410 `offset_mismatch`. Peers supply the messages again.
- **Cause:** After the truncation, `.index` has the only copy of those headers, and it was synced only once in 2 MiB of records.
- **Elsewhere:** The same held for a sealed segment, for overwritten headers that a later check finds, and for an unreadable segment, whose
  log then did not open at once. `device-stream/`, `outbox` and `state` have no such second file.
- **Fix:** `SegmentDirectory.syncIndexFile` syncs the file and its directory entry when recovery ends a segment early, when an opening checks
  a short or marked segment, and when a check finds damaged or unreadable messages. If that sync fails, the log is still served.
- **Cost:** Two syncs for each such check. An intact log has none.
- **Limit:** A power loss before the damage is found can still take both copies of a header. Readers with a cursor are told, as docs/storage.md says.
  Preventing that needs a second sync in every commit. It is no wrong answer: promise 3 lets a reader be told that its cursor means other messages after
  a loss on disk, and no message is lost. `ResumeAfterIdTest.refusesCursorsAfterLossOfBothCopiesOfTheHeaders` checks both streams, before and after the repair.
- **Tests:** `IndexFileSyncTest` (7 of its 8 cases failed before), and `record/power_loss_shortens_damaged_log`.

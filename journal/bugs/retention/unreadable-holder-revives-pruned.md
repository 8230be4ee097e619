# One holder's read error brought pruned content back

- **Found by:** Random history 1000000004250 (`plaintext`, simulated).
- **How it showed:** A follower had messages on its disk again that it had pruned. It did not deliver them.
- **Cause:** A stale peer offered a head below the follower's floor. It could not read that message, and so reported the highest clock. That made the head seem
  a fork, although two other holders reported its true times and the follower had its tombstone.
- **Wrong guess:** The history also has a clock that is 400 days ahead, and an extended period. A directed test of those two passed.
- **Fix:** A poll omits such an answer if two other holders have read the message. One would let a faulty member hide a fork.
- **Limit:** With fewer readable holders the messages are still fetched, and stay on the disk for another period.
- **Test:** `HistoryFetchTest#fetchesNoPrunedMessageAgainIfOneOfThreeHoldersCannotReadIt`.

Superseded in part by [backfill.md](../../decisions/backfill.md).

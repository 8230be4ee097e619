# A power loss gives a post a second clock (fixed)

- **Found by:** Random history 3000000400663 at ebbfc079, `page_disagreement`.
- **Cause:** An author that is not caught up stores a draft without a clock, and selected it at signing. It pushed the post, lost power before
  the log's sync, and signed it again with a later clock. One holder had the first copy, so the feed forked. Pages show a post at its
  earliest copy, and a device that had paused the channel received only the later one.
- **Fix:** The clock is durable in the outbox before the draft is signed, as a ciphertext already was. `DraftRewriter` does both.
- **Cost, not measured:** Each batch of such drafts is written to the outbox again, and waits for one more sync.
- **Rejected:** An exemption in the model. Only caught-up devices must agree, and the paused one was not. But a device with `since` or
  `max_bytes` can be caught up and lack the earliest copy, and the fork is avoidable.
- **Wrong guesses:** The former cache, the lost store and the wrong clock, none of which is needed.
- **Test:** `BudgetHistoryTest#offlinePostKeepsItsClockAfterPowerLoss`.

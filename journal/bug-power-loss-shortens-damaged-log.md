# A power loss after a start with a truncated segment changes offsets (open)

- **Found by:** The tester of the [final recorded check](final-recorded-check.md), a model.
- **How it showed:** `messageCount` fell from 20 to 9, and the last cursor got 410 `offset_mismatch`. Peers supply the messages again.
- **Cause:** After the truncation, `.index` has the only copy of those headers, and it has not been synced.
- **Not tried:** syncing `.index` when recovery finds its segment short.
- **Test:** `record/power_loss_shortens_damaged_log`, an expected failure.

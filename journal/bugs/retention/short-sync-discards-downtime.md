# A short sync after a reboot discards the downtime (open)

- **Found by:** A tester (a model), with `short_sync_discards_reboot_downtime`.
- **Cause:** `LogPruner.advancePruning` asks no neighbor for its clock, and `HoldingClock` has overwritten the stored witnesses. Data stays longer; nothing is lost.
- **Fix:** None has been tried. Each docstring suggests one.

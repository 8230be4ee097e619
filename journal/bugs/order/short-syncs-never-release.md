# A phone that only synced never released a lost post (fixed)

- **Found by:** Two testers (models), with `order/short_syncs_never_release`.
- **Showed as:** Readers' device streams held all its later saved posts, while each sync was complete.
- **Cause:** The release needed 60 ticks of one process, and a short sync has none.
- **Fix:** The ticks are stored. A sync stays open until its timeout while a release is due, and the release is saved like other own statements.
- **Cost:** After such a loss, the syncs take their whole timeout until they add up to a minute.
- **Test:** `LostPostTest`.

A second tester found that a restart took the unsaved release for saved (`order/restart_forgets_unsaved_release`). The stored hash of the saved statements now covers releases.

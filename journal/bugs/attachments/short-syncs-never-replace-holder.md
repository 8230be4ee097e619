# Short syncs never replaced a revoked holder (fixed)

- **Found by:** A tester (a model), with `operator/short_syncs_never_replace_holder`.
- **Showed as:** Under retention, syncs of 10 s left the attachment `stored`.
- **Cause:** The replacement waited for a pruning run, which a sync started only once nothing was unsaved.
- **Fix:** A sync starts a due run once it has caught up. That alone failed the script, because no run was due: a recent run of an earlier process now counts too.
- **Test:** The script, which runs in CI.

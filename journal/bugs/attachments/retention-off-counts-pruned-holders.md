# Pruned holders counted after retention was turned off (fixed)

- **Found by:** A tester (a model), with `operator/retention_off_counts_pruned_holders`.
- **Showed as:** A returning author reported `saved` with three linked holders that had pruned, and deleted the only copy.
- **Cause:** A holder with a tombstone ignored every [list](../../decisions/attachment-holder-lists.md) that named it, under any later policy.
- **Fix:** A tombstone stores its period. The holder keeps such a list and looks up the policy. Under a longer period or none, it reports the copy as missing.
- **Cost:** At most one policy lookup in 20 s while such lists arrive, and one in each pruning run while their links last. Each extension can renew an attachment once.
  The author reports `saved` until the lookup has ended.
- **Test:** `AttachmentTombstoneTest`.

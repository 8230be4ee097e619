# Holders from release 0.2.0 never replaced one another (fixed)

- **Found by:** A model as a tester, with `operator/upgraded_holders_replace_nobody`.
- **Showed as:** Without the author, three revocations 80 s apart lost a saved attachment.
- **Cause:** Such a pin has no holder list, and a pin without a list started no placement.
- **Fix:** When the stored count of revocations rises, each pin without a list gets a placeholder that names only its holder. That holder then collects two receipts, and publishes a list. Doing so at the upgrade would copy every attachment without any sign of a loss.
- **Cost:** Once for each such pin: up to two more copies for each of its holders, and a new retention period. A cancelled attachment that is still pinned is copied too.
- **Test:** `AttachmentReturnTest#upgradedHoldersReplaceRevokedOnesWithoutTheAuthor`.

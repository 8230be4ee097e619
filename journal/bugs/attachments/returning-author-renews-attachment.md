# A returning author renewed an expired attachment (fixed)

- **Found by:** A model as a tester, with `operator/returning_author_renews_attachment`.
- **Showed as:** A spare member pinned it for a new period, seconds before the author pruned it.
- **Cause:** Only holders waited for their first pruning run before a replacement.
- **Fix:** No replacement starts while the attachment has a running period that no run has checked for two hours, until the device has been online for 30 s.
- **Cost:** Under retention, a returning author's replacement starts about 15 s later.
- **Test:** `AttachmentReturnTest#returningAuthorReplacesARevokedHolderOnlyWithinThePeriod`.

# An upgrade renewed an expired attachment (fixed)

- **Found by:** A model as a tester, with `operator/upgrade_renews_expired_attachment`.
- **Showed as:** All three holders pinned it again, two days after a policy of one day.
- **Cause:** A regression of the holder lists. Every holding record of release 0.2.0 was discarded, so the author's period started again. That release leaves no tombstones, so the expired copies counted as lost.
- **Fix:** Only a pin's record can precede a receipt, so only pins start again. The first run converts each record. The author prunes before it replaces.
- **Cost:** None. An author whose period had not started cannot tell such an expiry from a loss, and renews the attachment once.
- **Test:** `AttachmentReturnTest#upgradedAuthorPrunesWhatItsHoldersHavePruned`.

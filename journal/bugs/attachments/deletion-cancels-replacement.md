# A deletion after a revocation cancelled a saved attachment (fixed)

- **Found by:** A tester (a model), with `operator/deletion_cancels_holder_replacement`.
- **Showed as:** The author replaced no holder again, and the attachment was lost with the third.
- **Cause:** Fewer than three unrevoked holders was taken for "never saved".
- **Fix:** An attachment with a record was saved, and only one without a record is cancelled.
- **Cost:** None.
- **Test:** `AttachmentReplacementTest#deletionAfterARevocationDoesNotCancelTheReplacement`.

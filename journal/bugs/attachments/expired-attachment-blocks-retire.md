# An expired attachment without a copy blocked its author's retirement (fixed)

- **Found by:** A tester (a model), with `operator/expired_attachment_blocks_retire`.
- **Showed as:** A device without any attachment file reported one unsaved attachment forever.
- **Cause:** A revocation made the record unsaved, an unsaved one never expired, and no member had a copy.
- **Fix:** The period of each record runs. The unsaved count includes only attachments with a local copy.
- **Cost:** None: the holders now replace one another.
- **Test:** `AttachmentPeriodTest#authorRetiresAfterItsDeletedAttachmentHasExpired`.

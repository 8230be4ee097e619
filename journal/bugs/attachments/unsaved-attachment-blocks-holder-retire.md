# The holder of an unsaved attachment could not retire (fixed)

- **Found by:** A tester (a model), with `operator/unsaved_attachment_blocks_holder_retire`.
- **Showed as:** With three other members online, `baltic retire` never succeeded.
- **Cause:** The author refused the handover to stay able to cancel, and the retiring device refused the save.
- **Fix:** The author accepts it.
- **Cost:** Its application can then no longer cancel that attachment.
- **Test:** `AttachmentHandoverTest#holderOfAnUnsavedAttachmentRetiresWithThreeOtherMembers`.

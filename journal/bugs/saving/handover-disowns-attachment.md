# A handover made an author forget that an attachment was its own (fixed)

- **Found by:** Recorded load 461001. Random history 4000000000035 had shown it, and the model had wrongly excused it.
- **Cause:** A file had one role, and a pin raised `OWN` to `PINNED`. The author then deleted the copy when it limited the channel, and after
  the loss of `state` it no longer replaced a revoked holder.
- **Fix:** The role `OWN_PINNED`, in the file's name. A limit does not end it, so such an author remains a holder.
- **Rejected:** The author refuses the pin. In a deployment of four, no holder could then retire.
- **Tests:** `AttachmentSavingTest#authorThatHasPinnedItsAttachmentKeepsItAsOwn`, `scripts/bugs/record/handover_disowns_attachment.py`.

# Paused preview caught up

- **Found by** a tester, a model. A reader that has paused a channel shows a verified preview whose predecessors it
  lacks, resumes the channel after the holders have left, and reports `caughtUp` and a `complete` page without them.
- **Cause:** ChannelCatchUp.onDetached adds every verified detached range to the preview, but to BacklogEvidence only if its origin is a
  preview response. A paused channel requests no evidence (Download.getDueBytes is 0), so the pushed, signed message is shown to the
  application and counts for nothing once the offers are gone.
- **Fix:** A detached push is evidence while the channel is paused. Counting pushes in every channel that is not current failed
  `RandomFaultTest`: an unsaved push whose two holders then lost their disks kept a reader `behind`.
- **Cost:** A paused channel can report `behind`.
- **Test:** `BacklogEvidenceTest#staysBehindOnAPushThatItPreviewedWhilePaused`, and `scripts/bugs/order/paused_preview_caught_up.py`.

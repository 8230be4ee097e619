# Replacements without a source blocked new attachments (fixed)

- **Found by:** A tester (a model), with `operator/sourceless_placements_block_saving`.
- **Showed as:** A new attachment stayed `stored` for over ten minutes, with four idle members online.
- **Cause:** All placements shared four slots, and one kept its slot from delegate to delegate.
- **Fix:** Three queues: first saves, other placements with a local copy, and those without, which share one slot and a backoff. A placement whose
  delegate times out gives up its slot.
- **Cost:** An author without copies replaces one attachment at a time.
- **Test:** `AttachmentReplacementTest#replacementsWithoutASourceDoNotDelayANewAttachment`.

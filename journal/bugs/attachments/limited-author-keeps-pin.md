# A limited author could never delete an attachment that was handed over to it (fixed)

- **Found by:** A model, which had listed it as a limit.
- **Showed as:** The deletion failed with `pinned`, although the author had limited the channel and other members had space.
- **Cause:** Only the role `PINNED` was handed over, not `OWN_PINNED`.
- **Fix:** Both are. The author's file returns to `OWN`.
- **Cost:** One rename.
- **Test:** `AttachmentHandoverTest#limitedAuthorHandsOverItsPinAndCanDeleteItsCopy`.

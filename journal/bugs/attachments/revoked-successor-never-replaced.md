# Nobody replaced the successor of a retired holder (fixed)

- **Found by:** A tester (a model), with `operator/revoked_successor_never_replaced`.
- **Showed as:** Three successors were revoked one at a time while the author was online, and the attachment was lost.
- **Cause:** Only the author knew the holders, and a handover did not tell it. For the same reason nobody replaced the holders of a revoked author.
- **Fix:** A handover publishes a new [holder list](../../decisions/attachment-holder-lists.md), and holders replace one another.
- **Cost:** One state value for each pinned attachment.
- **Test:** `AttachmentReplacementTest#authorReportsAndReplacesTheSuccessorsOfRetiredHolders` and
  `#holdersReplaceEachRevokedHolderOnceWithoutTheAuthor`.

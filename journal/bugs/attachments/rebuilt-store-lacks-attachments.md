# A holder with a new store was never replaced (fixed)

- **Found by:** A tester (a model), with `operator/rebuilt_store_lacks_attachments`.
- **Showed as:** Four disks were replaced one at a time. Every message returned, and the attachment was lost.
- **Cause:** A receipt was final unless its signer was revoked.
- **Fix:** A new link carries [holder lists](../../decisions/attachment-holder-lists.md), and a member that lacks its copy says so.
- **Cost:** Up to two frames for each new link to a member that shares a list.
- **Test:** `AttachmentReplacementTest#holdersWithNewOrRestoredStoresPinEveryAttachmentAgain` and `#holdersReplaceANewStoreWithoutTheAuthor`.

# One failed sync blocked a pin, and a restart then trusted the file (fixed)

- **Found by:** A model as a tester, without a script.
- **Showed as:** The holder refused the attachment until a restart, and then signed a receipt without a rewrite.
- **Cause:** The store remembered the failure only in memory, and never cleared it. After a failed sync, Linux can keep unwritten pages as clean.
- **Fix:** Before a sync, the store verifies and rewrites each file that this process has not written whole without a failed sync.
- **Cost:** A holder's first receipt or repair of a file from an earlier process writes that file once more.
- **Test:** `DiskAttachmentStoreTest`: `rewritesEachBlockAfterAFailedSync`, `pinsNoFileWhoseBlocksAFailedSyncHasDropped`.

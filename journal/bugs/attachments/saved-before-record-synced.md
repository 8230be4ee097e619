# A saved attachment was stored again after a power loss (fixed)

- **Found by:** A model, which had listed it as a known issue.
- **Showed as:** After a power loss at the moment of `saved`, the author reported no holders.
- **Cause:** The report did not wait for the sync of the record.
- **Fix:** It does, and a failed write or sync is retried each second.
- **Cost:** One sync of the device state for each save. An author that cannot write its state reports `stored`. A lost or damaged `state` still does
  so until the holders have answered again.
- **Test:** `AttachmentReceiptTest#attachmentStaysSavedAfterAPowerLossAtItsReport`.

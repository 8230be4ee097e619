# A relayed receipt counted after its signer had lost its store (fixed)

- **Found by:** Two models that read `PinJobs` and `Placement`, and then a directed test.
- **Showed as:** `saved` named a holder that had erased its store 10 s before the third holder came online.
- **Cause:** The author dropped a receipt when the relay's link closed, not when the signer's did.
- **Fix:** Before a placement completes, it requests again each relayed receipt that is older than 5 s, and each direct one older than 2 minutes.
- **Cost:** One more request and verification, only in a save that had to wait.
- **Test:** `AttachmentReceiptTest#relayedReceiptOfALostStoreDoesNotCount`.

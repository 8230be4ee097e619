# A power loss kept a draft's ciphertext and lost its epoch (fixed)

- **Found by:** Random history 3000000401886 at ebbfc079, `unsaved`.
- **Cause:** A member learned of a removal after it had stored its drafts. It declared an epoch, and replaced the drafts in the outbox with
  their ciphertext in the same task. A power loss 28 ms later kept the outbox's unsynced write, but not the epoch. Nobody could decrypt the
  posts, so they were lost, and the author's later posts in the channel waited behind them for ever.
- **Fix:** A draft is encrypted only under an epoch that the roster file has durably. That also holds for another member's epoch, which a joint power loss could erase.
- **Cost, not measured:** The first post under an epoch can wait for that file's write, and for a poll of 10 ms. An own epoch's post already waited for it before its signing.
- **Wrong guesses:** The appointments and the administrator's limit, neither of which is needed. The first test passed without the fix: a post right after
  the restart derived the lost key again, since the roster was unchanged.
- **Test:** `PrivateKeyDurabilityTest#powerLossThatKeepsOnlyTheCiphertextOfADraftLosesNoPost`.

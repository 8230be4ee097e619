# A digest ended the grant delay

- **Found by:** The author of the fix of [the same fault in posts](post-ends-grant-delay.md), a model, by reading.
- **How it showed:** In simulation, a device with an attached digest read the history, although the sole member undid its addition 3 or 7.5 s after connecting.
- **Cause:** Encrypting a digest step needs a current key, and so decrypted the delayed grant.
- **Fix:** `DigestGate` stays closed for as long as drafts wait: at most 10 s of any 20.
- **Cost:** If no other member is online, the first digest exchange of a new member, and with it `caughtUp`, is up to 10 s later.
- **Tests:** `PrivateKeyDurabilityTest#digestBeforeAnAdditionIsUndoneDisclosesNoEarlierPost`. `#digestIsExchangedAfterTheGrantDelay` shows that the wait ends.

# `retire` succeeded before the only key grant was decrypted

- **Found by:** The tester of the last fixes, a model (`operator/retire_during_grant_delay`).
- **How it showed:** A channel's creator was lost, and the only member with a grant was retired within 10 s of its first follow. The other member never got the key.
- **Cause:** `areKeysShared` covered only decrypted keys.
- **Fix and cost:** It is false until the delay has ended, for up to 10 s. This fix follows the [final recorded check](../../measurements/final-recorded-check.md), and no tester has had it.
- **Not tried:** a retiring member that has a grant and has never followed. It does not know the channel's name, so it probably waits for nothing.
- **Test:** `PrivateKeyDurabilityTest.retirementIsNotConfirmedDuringTheGrantDelay`.

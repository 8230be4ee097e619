# pruned_key_reused

- **Found by** a tester, a model: `scripts/bugs/retention/pruned_key_reused.py`.
- **Effect.** The key of a pruned post was accepted with another payload.
- **Cause.** A tombstone matched only the same payload. The id has 24 bits of the key's hash, so a search by those would refuse new keys.
- **Fix.** A keyed post's header has the key's 64-bit hash, blinded in a private channel. Its author keeps that in the tombstones.
- **Cost.** 9 bytes in each keyed message, and two more tombstone rows on its author. Posts of d823aec and c5910364 have no such hash, so their keys are still forgotten.
- **Test.** `RepeatedPostTest#refusesKeyOfAPrunedPost*`.

# A member with a full disk granted no key

Found by a tester, a model, on c5910364. It was the only online member with the key, and a new follower could not read the history.

**Cause.** It dropped the follower's public key, and could keep neither a grant nor its own keys.
**Fix.** As in [the dropped removal](private-full-disk-stale-key.md). Own grants and public keys use `keepStatement` too, and a failed `KeyVault.storeKeys` is retried without blocking a grant.
**Cost.** A grant may be signed again after a restart. **Test.** `FullDiskGrantTest`.

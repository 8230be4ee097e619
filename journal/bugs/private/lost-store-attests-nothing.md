# A former follower without its store attested nothing

- **Found by** the private channels' tester, a model (`access/lost_store_attests_nothing`). The member accepted a revoked administrator's late addition.
- **Cause:** `PrivateChannel` signed the attestation before it had restored the roster from `identity/private-channels/`.
- **Fix:** it restores the file first. If that read fails, the rule for [late followers](late-follower-accepts-revoked-addition.md) applies.
- **Cost:** none.
- **Test:** `PrivateKeyDurabilityTest#formerFollowerWithoutItsStoreAttestsTheRosterOfItsFile`.

# A member that had unfollowed granted no key

Found by a tester, a model (`access/private_unfollowed_member_never_grants`).

**Symptom.** The only online member with the key had unfollowed. It served the ciphertext to a new member, but never the key.

**Cause.** `PrivateChannel` ran only for followed channels.

**Fix.** The protocol reports each channel that it opens or closes. `PrivateChannel` runs while it is open, and a non-follower grants
without the usual delay, because peers leave an archive soon.

**Cost.** Several archives may each sign the same grant.

**Test.** `PrivateKeyDurabilityTest#memberThatHasUnfollowedStillGrantsItsKeys`.

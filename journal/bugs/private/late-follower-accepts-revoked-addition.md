# A member that followed after the revocation accepted a later addition

- **Found by** the private channels' tester, a model (`access/late_follower_accepts_revoked_addition`). The added device read that member's post.
- **Cause:** a device without a roster attested nothing. It then accepted every addition, or each one that the added device itself attested.
- **Fix:** such a member signs the first roster that lists it (`AttestationPublisher`), until it is caught up, has finished a roster check, or
  restarts. It accepts only those members and the ones that they attest. The statement counts for nobody else, since it may have a late addition.
- **Cost:** one more statement of up to 2 KB. A member whose first comparison was stale or interrupted treats the other devices as former
  members, until an attestation or an appointment lists them.
- **Limit:** a late addition that is already in the first roster counts, unless another member's attestation omits it.
- **Test:** `RosterChangeTest#memberThatFollowsAfterTheRevocationAcceptsNoLaterAddition`.

# A repeated revocation attested a late addition

- **Found by** the private channels' tester, a model (`access/repeated_revocation_attests_addition`), as a regression of
  [the authority's attestation](revocation-splits-members.md). A read-only authority revoked an administrator again, at a site that had missed the
  first revocation and had a late addition. That device read later posts.
- **Cause:** only the authority's record of the revocation prevented a second attestation.
- **Fix:** the command attests only after it has written `devices/ID.attested`, and only once. Of two attestations, as from two copies of the
  directory, the earlier by the authority's clock wins.
- **Cost:** a read-only authority attests nothing, and warns.
- **Tests:** `AttestationReservationTest` and `RosterChangeTest#laterAuthorityAttestationDoesNotReplaceTheFirst`.
- A writable copy that lacks the record was [a second bug](unrecorded-revocation-attests-addition.md).

Superseded by [revocation ids](../../decisions/revocation-ids.md), which has the present rule and its limit.

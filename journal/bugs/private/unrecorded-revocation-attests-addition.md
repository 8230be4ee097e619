# An authority without a record of its revocation attested a late addition

- **Found by** a model, as the remainder of [the repeated revocation](repeated-revocation-attests-addition.md)
  (`access/unrecorded_revocation_attests_addition`). The first revocation attested nothing. A writable copy of the authority repeated it at a site
  that had missed it and had a late addition. That device became a member everywhere, and read later posts.
- **Cause:** members accepted an attestation of the authority whenever it was signed, although a valid one precedes the first revocation.
- **Fix:** a member's attestation ends with its wall time. The authority's attestation does not cover an addition that an earlier one of a member lacks.
  The members' attestations then decide, as they do without the authority's.
- **Cost:** 8 bytes in each attestation, which earlier builds ignore. Members [split](revocation-splits-members.md) if one has missed an addition, and its
  clock, [like its neighbors'](slow-clock-voids-attested-addition.md), lags the authority's by more than the time from the revocation to its return, or if it signs a false time. That discloses and loses nothing.
- **Tests:** `RosterChangeTest#attestationAfterAnUnrecordedRevocationAddsNobody` and `#authorityAttestationCountsOnlyIfItPrecedesThatOfAMember`.
- **Rejected, by reasoning:** a nonce in the revocation needs no clock, but changes a format that every release verifies. Refusing an attestation that
  arrives after a roster check splits the members whenever the revoking node is offline.
- **What remains:** the leak, if the authority's clock lags the members' by more than the time between the two revocations. A member that gets the
  authority's attestation before the earlier member's accepts the addition until then, and can grant keys meanwhile.

Superseded by [revocation ids](../../decisions/revocation-ids.md), which has the present rule and its limit.

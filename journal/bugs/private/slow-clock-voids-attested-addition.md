# A member's slow clock removes a device that the authority has attested

- **Found by:** The tester of [timed attestations](unrecorded-revocation-attests-addition.md), a model. That fix caused it.
- **How it showed:** A member whose clock was five minutes slow returned after the administrator's revocation. Every member then dropped a device that was added before it.
- **Cause:** The member's attestation seemed to precede the authority's, which therefore counted as a repeated revocation's.
- **Fix:** A member signs the time of the fastest clock among itself and its latest neighbors. A majority is not available, because the revocation arrives on the first link.
- **Cost:** A neighbor's fast clock makes that member's attestation no evidence against a repeated revocation.
- **Regression, open:** The next tester, a model, showed the same split if the authority's clock is fast, and the member returns within that lead without a link to the
  revoking node (`access/fast_authority_voids_attested_addition`). The timed attestations stay: an administrator can repair this, but not the disclosure that they prevent.
- **Test:** `PrivateKeyDurabilityTest.returningMemberWithASlowClockAcceptsAnAttestedAddition`, and `access/slow_clock_voids_attested_addition`.

Superseded by [revocation ids](../../decisions/revocation-ids.md), which has the present rule and its limit.

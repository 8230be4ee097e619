# A revocation through the revoked device is reported as not in effect

- **Found by:** The tester of private channels, a model (`operator/own_revocation_reported_ineffective`). The fix of `statement_exit_code_dead_links` caused it.
- **How it showed:** `device revoke` exited with 1 after 10 s, although the other members had the revocation.
- **Cause:** The confirmation was a link whose peer reports the same revocations. A peer closes its link to a revoked device before it reports them.
- **Fix:** The `RevocationNotice` that precedes that close confirms the device's own revocation. It confirms no later one, which a revoked device cannot spread.
- **Cost:** None.
- **Test:** `SpreadConfirmationTest.ownRevocationIsConfirmedOnlyOverAWorkingLink`.

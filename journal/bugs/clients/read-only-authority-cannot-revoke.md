# A read-only authority cannot revoke

- **Found by:** The operator tester, a model.
- **How it showed:** With `authority/` on a read-only medium, no device could be revoked.
- **Cause:** The roster was marked before the signing.
- **Fix:** It is marked last, and the error says that the revocation is issued.
- **Cost:** The command still exits with 1.
- **Test:** `CommandOutcomeIT#theRosterNeitherAnticipatesNorPreventsARevocation`.

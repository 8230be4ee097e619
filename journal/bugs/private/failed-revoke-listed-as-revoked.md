# A refused revocation is listed as revoked

- **Found by:** The operator tester, a model.
- **How it showed:** `device list` said `revoked`, although the revocation existed nowhere.
- **Cause:** The roster was marked before the submission.
- **Fix:** It is marked last.
- **Cost:** None.
- **Test:** `CommandOutcomeIT#theRosterNeitherAnticipatesNorPreventsARevocation`.

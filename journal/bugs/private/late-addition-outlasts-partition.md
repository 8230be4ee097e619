# A revoked administrator's addition counted everywhere after a partition

- **Found by** a reader of the journal, a model. A member that had missed the revocation attested the late addition, and all others then accepted it.
- **Cause:** `Attestations.followChains` accepted every addition that an accepted member attested.
- **Fix:** an addition counts if the authority attests it, or if no attestation omits it ([design](../../decisions/permanent-removals.md)).
- **Cost:** a genuine addition waits for an appointment if the authority has not attested it, and one member or the revoking node had missed it.
- **Tests:** `RevokedAdministratorTest#additionInAPartitionWithAMemberEndsWithThePartition`, and `AdministratorFaults` in the random histories.

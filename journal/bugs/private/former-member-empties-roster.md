# A removed device's attestation emptied the roster

- **Found by** the private channels' tester, a model (`access/former_member_empties_roster`), as a regression of
  [attestations](revoked-administrator-adds-member.md). `set-administrator` on a new laptop kept none of two members.
- **Cause:** a device without an attestation takes the intersection of all chains, and one came from a device that had been offline since before its removal.
- **Fix:** it ignores a removed signer that the attestations of two present members omit. One is not enough: a revoked administrator could remove
  the only member and add a device in exchange.
- **Cost:** two late additions can do that, in the view of a device that had no roster. `set-administrator` prints the members that it keeps.
  With a single present member, or a [present member's stale attestation](revocation-splits-members.md), it still omits the newer ones.
- **Tests:** `RosterChangeTest#staleAttestationOfARemovedDeviceRemovesNobody`. `#revokedAdministratorCannotDiscardAnAttestationByRemovingItsSigner` guards the limit.

# A revocation voided an earlier readmission

- **Found by** the private channels' tester, a model (`access/revocation_voids_earlier_readmission`): [the earlier bug](appointment-removes-readmitted-member.md)
  returned if the administrator was revoked first.
- **Cause:** the successor's attestation lacked the readmission, and so refuted it, although it lacked the removal too.
- **Fix:** for a device that the appointment lists, only an attestation that omits it refutes its readmission.
- **Cost:** a revoked administrator's readmission counts if no attesting member had the removal, as a replaced one's does. The operator has seen that device listed as kept.
- **Test:** `RosterChangeTest#attestationThatLacksTheRemovalRefutesNoReadmission`.

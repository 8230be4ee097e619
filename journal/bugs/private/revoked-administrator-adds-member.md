# A revoked administrator added a member

- **Found by** a reader of the code, a model. In `access/revoked_administrator_adds_member`, the revoked device added another through a
  contact that had missed the revocation. The members accepted it, and it read their later posts.
- **Cause:** the roster counted every change of the present administrator. Nothing orders a change and a revocation.
- **Fix:** each follower signs the members that it knew when it learned of the revocation (`Attestations`). It then accepts only those,
  and those that their attestations list in turn. A device that had no roster takes what all chains that include it agree on. Another device
  counts as one that an appointment omits, so a later attestation or appointment gives it every key.
- **Rejected, by reasoning:** a cutoff time or version, which the revoked device chooses. One global intersection, since a member that was
  long offline would then remove the newer members everywhere. Attesting each roster change in advance, at 256 KB for each in a full channel.
- **Cost:** one statement of up to 2 KB for each follower. A member that missed a genuine addition, as did all members that it knows or
  can reach, treats that device as a former member until one with the addition returns or `set-administrator` lists it.
- **Limit:** a member that receives the addition before the revocation attests it. Its statements are exactly those of a member that received a
  genuine addition just before the revocation.
- **Tests:** `RosterChangeTest#revokedAdministratorAddsNobody` and `#memberThatFollowsAfterTheRevocationTakesTheAttestedRoster`.
  `#additionThatAnotherMemberHadBeforeTheRevocationCounts` and `#staleAppointmentRevivesNoReadmissionByARevokedAdministrator` guard what worked before.

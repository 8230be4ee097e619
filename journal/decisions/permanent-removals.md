# A removal holds until an addition names it

## Problem

Three ways to undo a removal or a revocation had one cause: a later statement could erase the evidence against it.

| Case | Shown by |
| --- | --- |
| An addition from before a restore has a higher version than the removal. | `access/restart_forgets_restored_removal` |
| A replaced administrator's key readmits a device whose removal the appointment lacks. | `PermanentRemovalTest#stolenKeyUndoesNoUncopiedRemoval` |
| One member in a partition attests a revoked administrator's late addition. | `RevokedAdministratorTest#additionInAPartitionWithAMemberEndsWithThePartition` |

## Rule

In doubt, deny access. A removal is a statement of its own, which holds until an addition names its id. Only a successor ends one that its
appointment's copy lacks. A revoked administrator's addition counts if the authority attests it, or if no attestation omits it.

| Choice | Reason |
| --- | --- |
| The id is in the statement's kind, and the key is the member | The plan had the id as the key. A stolen key could then replace the statement by one for another member. Making the kind immutable in `StatementSet` would leave its set unequal to that of release 0.2.0. Now each replacement is the same removal; a forged term is clamped to the signer's terms. |
| A removal lists only the heads of its predecessors | A change lists 64 ids. Copying that list would add up to 512 bytes to each permanent statement; the heads are usually 8. |
| The change is signed too, and again when an addition has replaced it | Release 0.2.0 knows only changes. The repetition needs no stored state. |
| No repetition if the addition's version is below the removal's | The removal's own change, or a readmission, is then still under way, and the repetition would replace that readmission. |
| An epoch excludes at the overridden addition's version | At the removal's, a member that has only the addition takes the exclusion for ended, and grants the key. |
| A disputed addition is still excluded at the lowest version | A later attestation by the authority, or an appointment that lists the device, must give it the keys. A member on release 0.2.0 that has attested it therefore still grants them. |
| An appointment lists each member's readmission version | The copy's one version accepted every readmission after a repeated appointment (`CopiedReadmissionTest`). Rejected, by reasoning: a second statement, which can arrive later than the appointment; and the highest readmission's version alone, which one readmission by the successor raises. |
| That version is in repeated entries of the member, one byte each | Release 0.2.0 would read any other extension of the body as former members. |
| The authority's attestation also omits | It is the only witness if every member was in the partition. |
| A removed member's attestation is ignored with two witnesses, unless the authority lists it | Never ignoring it lets one long-absent former member void all later additions (`access/former_member_empties_roster`). The exception keeps a thief from discarding a witness by removing it. |

## What it reverses

Of 43 cases in `RosterChangeTest`, four accepted an addition that has the same statements as an attack: a readmission that the copy lacks, and an addition
that only some members had. They now require that the device is denied, and that one `add-member` or appointment gives it every key. So do
`access/appointment_removes_readmitted_member` and `access/revocation_voids_earlier_readmission`.

Rejected, by reasoning: accepting a readmission that some member had before the appointment. A member in a partition has exactly that.

## What remains

- In an appointment by release 0.2.0, the copy's version stands for its contents. If the copy lacks a removal but has a higher version, a readmission can still end that removal.
- A member that has an overridden addition and a key, but neither the removal nor an epoch that excludes at that addition's version, grants the key.
- Without the authority's attestation, a thief that removes every member outside its partition, and has two witnesses in it, is believed.

## Costs

About 250 bytes for each removal, permanently, and one more pass over the statements for each roster. Nothing for a post or an idle channel.

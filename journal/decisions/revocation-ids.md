# Revocation ids replace attestation timestamps

## Problem

The authority's attestation is valid only if it precedes the *first* revocation of an administrator. Wall clocks decided that.
A fast authority voided a genuine addition (`access/fast_authority_voids_attested_addition`), and a slow second copy of it admitted a late one.
`RevocationFixtureWriter` shows both on 4dfb187f: the same calls admit the device with a clock error of -1 h, and exclude it with +1 h.
A device that nobody could attest reported `removed`, which was false.

## Rule

A revocation has a random id. The authority's attestation names it, and a member's names the id that it first received.
The authority's covers an addition unless an attestation with another id omits it. Otherwise the members' chains decide, as before,
and a device that they omit reports `awaiting_administrator`.

| Choice | Reason |
| --- | --- |
| Another attestation of the *authority* also refutes | The plan named only members'. The earliest by clock used to win, so without this a second one would prevail where no member had the first id. |
| `devices/ID.attested` holds the id | A retry after an interrupted command would otherwise get a new id, and void its own attestations. |
| Two stored attestations of earlier releases keep their timestamp order | The plan deleted the comparison. The two fixtures differ only in timestamps: equal ids admit the excluded device, and distinct ids drop the member. No new statement has a timestamp. |
| `awaiting_administrator` also for a member of its own roster | Two added devices attest each other. They reported `awaiting_key` for a key that the omitting member never grants. |
| A second file, `identity/revocations-2` | Records have a fixed size. The old file is only read, so no migration can be interrupted. |

Rejected, by reasoning: freezing the channel until an appointment, since revoking one phone would stop channels that the operator cannot name.

## Costs

A revocation has 80 bytes instead of 72. A member's attestation grows by 1 byte, and the authority's by 8. If two copies of the authority
revoke one administrator, a member that gets the second id and has missed a genuine addition makes that device wait for an appointment. Correct clocks avoided that.

## Second reading of the partition limit

The argument holds. The connected devices get identical input whether or not a disconnected one has applied a revocation or an appointment,
and must grant without one, so they grant with one. Only a lease from the authority or a quorum could differ, and both stop additions in a partition.
It also covers a member that has the second revocation and its attestation, but no attestation for the first: it has the input of a sole revocation.
It does not excuse a disclosure after the partition ends. `RevokedAdministratorTest#formerAdministratorGrantsKeysOnlyUntilThePartitionEnds` asserts both parts.
If a *member* was in the partition, it attests the addition, which then counts until an appointment omits it. `device revoke` prints the limit.

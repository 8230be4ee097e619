# A revocation voided an addition that the other members had missed

- **Found by** the private channels' tester, a model (`access/revocation_splits_members`), as a regression of
  [attestations](revoked-administrator-adds-member.md). The added device reported `removed`, and got no later key.
- **Cause:** a link compares revocations before statements, so a returning member attests its old roster. Nothing showed it that the addition was the earlier one.
- **Fix:** `device revoke --data` first asks its node for the device's additions in each open private channel, and the authority signs them
  (`AuthorityAttestations`). Each member accepts those. The statement needs only the channel's id, so a mere carrier will do. A node that has the revocation
  lists nothing, and an authority that has recorded it asks for nothing, so a repeated command attests no late addition.
- **Rejected, by reasoning:** attestations by carriers, or by several added devices. In `revoked_administrator_adds_member`, they would attest
  the late addition. A cutoff time or version, which the revoked device chooses.
- **Cost:** one statement of up to 2 KB for each channel, and two HTTP routes. If those fail, as on an earlier build, the command warns and revokes.
- **Why the routes are needed:** only the command has the authority's key, and only the node has the additions. The existing routes for rosters and statements take
  a followed channel's name, which a carrier lacks, and none returns the version of each addition, without which a late readmission would count.
- **Tests:** `PrivateKeyDurabilityTest#returningMemberAcceptsAnAdditionThatTheRevokingNodeHad`; `RosterChangeTest#authorityAttestationCoversNoLaterAddition` guards the leak.

## What stays open

The split remains if the revoking node lacks the addition, has only a closed archive of the channel, or if the revocation is only printed
(`#returningMemberAcceptsAnAdditionThatTheRevokingNodeLacked`, expected to fail). The member then has the same statements as after a late addition.
The script revokes at the contact, which is rarely a holder: 2 of 7 runs passed, and 3 of 3 at a holder that is no member.
Nothing is lost: a new administrator's `add-member` gives the device every key (`RosterChangeTest#successorReadmitsADeviceWhoseAdditionItHasMissed`).

Superseded by [revocation ids](../../decisions/revocation-ids.md), which has the present rule and its limit.

# A revocation voids an addition that the other members have missed

The bug is open. The private channels' tester, a model, found it with `access/revocation_splits_members`. It is the cost of
[attestations](bug-revoked-administrator-adds-member.md), which stay, because the leak that they close is worse. Nothing is lost: a new administrator's
`add-member` gives the device every key (`RosterChangeTest#successorReadmitsADeviceWhoseAdditionItHasMissed`).

- **Cause:** a link compares revocations before statements, so a returning member attests its old roster.
- **Attempt:** the two members used to disagree, and the added one waited at `awaiting_key`. They [now agree](bug-void-addition-delivers-posts.md), and it reports `removed`.
- **Rejected, by reasoning:** attestations by carriers. In `revoked_administrator_adds_member`, a contact that has missed the revocation would attest
  the late addition, and the member would have the same statements as here. The times of attestations would let a slow clock cause a leak.
- **What would work:** the authority signs the roster with the revocation. That is what `set-administrator` does; `device revoke` does not know the channels' names.

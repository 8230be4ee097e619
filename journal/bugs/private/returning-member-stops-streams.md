# A returning member stopped the streams of two added ones

- **Found by** the tester of the second private-channel fixes, a model (`access/returning_member_stops_streams`). A member was offline during two additions
  and the administrator's revocation. The added members then read neither its saved post nor each other's later one.
- **Cause:** it got the revocation first, voided both additions and granted them no key, while their own rosters kept all three.
- **Fix, cost, limit and tests:** those of [`revocation_splits_members`](revocation-splits-members.md).

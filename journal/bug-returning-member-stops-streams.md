# `returning_member_stops_streams` (open)

- **Found by:** The tester of the second private-channel fixes, a model.
- **How it showed:** A member is offline during two additions and the administrator's revocation; its first post then stops the streams of both added members. The added members have followed and posted before the revocation. With every member online, they read neither the returning member's saved post nor each other's later one. In the control run, the member stays online.
- **Cause, by reading:** The returning member gets the revocation before the additions, and attests a roster without them. Attestations.followChains starts from that alone, so it voids both and grants them no key, while their own rosters keep all three.
- **Fix:** None has been tried. The tester proposes: Bound the valid additions by the revocation itself, for example by the roster version of the node that applies it.
- **Test:** The script `access/returning_member_stops_streams`, an expected failure.

# Removed members cut a digest's tree

Found by a tester, a model, on c5910364. With 20 of 24 followers removed, a write reached at most one of the three other members.

**Cause.** Only a device without a digest relayed. A removed member's digest was attached, but failed every step.

**Fix.** A non-member's [gate](private-digest-stale-key.md) is closed, so it answers `ABSENT` and relays. **Cost.** None.
**Test.** `RosterCheckTest.formerMemberWithADigestRelaysBetweenMembers`.

# Two invites of one offerer cancelled each other

Found by a tester, a model, with `network/double_invite_cancels_both`. The device with the higher id completed two invites within a round trip, and both failed.

**Cause.** Since dedc4c8b, it kept all its other invites until the peer's confirmation. Its second dial replaced the first link, while the peer closed the second.

**Fix.** The higher id keeps only the invites that it has accepted, and fails its other offers at once. They take the first link's result. There is no cost.

**Test.** `InviteOutcomeTest.twoInvitesOfTheHigherIdGiveOneLink`.

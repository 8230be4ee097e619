# An invite was valid after eight hours of suspension

Found by a tester, a model, with `network/invite_outlives_suspension`.

**Cause.** Its timer ran on the monotonic clock, which stands still in a suspension.

**Fix.** `Invites.expireInvites` also applies the wall clock, at each tick and before an answer is accepted.

**Cost.** A forward step of the wall clock ends invites early. **Test.** `InviteOutcomeTest.inviteExpiresByTheWallClock`.

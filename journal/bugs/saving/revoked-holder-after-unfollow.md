# A post stayed stored after an unfollow and a revocation

A tester, a model, found it, with `scripts/bugs/storage/revoked_holder_after_unfollow.py`. Three unrevoked
followers were online.

**Cause.** No revocation opened an archive.

**Fix and cost.** See [journal/bugs/saving/unfollowed-author-never-resaves.md](unfollowed-author-never-resaves.md).

**Test.** `SaveCoverageTest.savesAgainInUnfollowedChannel`.

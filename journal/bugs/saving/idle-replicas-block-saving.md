# Idle replicas kept a post from being saved

A tester, a model, suspected it, and a test in virtual time confirmed it: devices whose slots were all taken
refused for up to an hour, unless one recruiter had two slots more than the requester.

**Cause.** Eviction only balanced the recruiters.

**Fix and cost.** A request for a waiting post archives the replica that has been idle longest, if that is over 15 s. Its log is
still served, but gets no new messages until it is recruited again.

**Test.** `RecruitingTest.waitingPostDisplacesIdleReplica`.

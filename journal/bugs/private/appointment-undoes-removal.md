# An appointment undid a removal

Found by a tester, a model (`access/appointment_undoes_removal`).

**Symptom.** After an appointment on a node that had missed a removal, the removed member read later posts.

**Cause and fix.** The copy replaced the removal, and a new term ended every exclusion. Only an addition ends one now:
[journal/bugs/private/appointment-drops-saved-posts.md](appointment-drops-saved-posts.md).

**Test.** `RosterChangeTest#missedRemovalStaysInForceUntilAnAddition`.

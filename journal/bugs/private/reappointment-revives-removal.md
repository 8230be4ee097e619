# A reappointment revived a removal

Found by the private channels' tester, a model (`access/reappointment_revives_removal`).

**Symptom.** A replaced administrator removed a member, and its successor readmitted it. When the first was appointed again, the member was removed.

**Cause and fix.** [Merging earlier changes](appointment-drops-saved-posts.md) ranked each by its signer's latest term. A change now
names its own term: [journal/bugs/private/reappointment-revives-changes.md](reappointment-revives-changes.md).

**Test.** `RosterChangeTest#reappointmentRevivesNoRemovalThatTheSuccessorHasEnded`.

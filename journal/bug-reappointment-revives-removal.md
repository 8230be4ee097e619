# A reappointment revived a removal

Found by the private channels' tester, a model (`access/reappointment_revives_removal`).

**Symptom.** A replaced administrator removed a member, and its successor readmitted it. When the first was appointed again, the member was removed.

**Cause and fix.** [Merging earlier changes](bug-appointment-drops-saved-posts.md) ranked each by its signer's latest term. A change now
names its own term: [bug-reappointment-revives-changes.md](bug-reappointment-revives-changes.md).

**Test.** `RosterChangeTest#reappointmentRevivesNoRemovalThatTheSuccessorHasEnded`.

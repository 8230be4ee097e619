# An appointment could not hold a large roster

Found by a tester, a model (`access/appointment_large_roster`).

**Symptom.** `set-administrator` failed on a channel with 5,500 former members.

**Cause and fix.** The statement had 9 bytes for each former member. It now lists only the members, because the earlier
statements stay in force: [journal/bugs/private/appointment-drops-saved-posts.md](appointment-drops-saved-posts.md).

**Test.** `RosterChangeTest#formerMembersTakeNoSpaceInAnAppointment`.

# An appointment without a roster removed every member

Found by a tester, a model (`access/appointment_without_roster`).

**Symptom.** `set-administrator` on a device with `no_roster` succeeded, and all members lost the history.

**Cause and fix.** Nothing checked the copied roster. `Appointments.signAppointment` now refuses one without a statement, and
one that would get a 129th member. Omitted members keep their history: [journal/bugs/private/appointment-drops-saved-posts.md](appointment-drops-saved-posts.md).

**Cost.** A channel whose revoked creator never added anyone cannot get an administrator. Nobody has a key to it.

**Test.** `RosterChangeTest#appointmentWithoutARosterOrBeyondTheMemberLimitIsRefused`.

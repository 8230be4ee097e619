# A reappointment revived an administrator's old changes

Found by the operator tools' tester, a model (`operator/reappointment_revives_changes`).

**Symptom.** An administrator whose clock was an hour ahead added a member, and was replaced. Its successor removed that member.
After the first was appointed again, the removed member read later posts.

**Cause.** A change counted in the present term if its version exceeded the appointment's, and the appointment's version ignored
the changes of replaced administrators.

**Fix.** The roster's version, from which an appointment's derives, counts those changes. That alone fails on a node that lacks them, so
each change also names the term in which it was signed, and counts only there.

**Cost.** Up to 9 bytes for each change. A change by an earlier build names no term, so only the first rule covers it.

**Tests.** `RosterChangeTest#reappointmentRevivesNoChangeWithAFutureVersion`,
`#reappointmentOnANodeThatLacksAFutureAdditionRevivesNeitherItNorItsKeys`.

# An appointment dropped a member's saved posts

Found by a tester, a model (`access/appointment_drops_saved_posts`).

**Symptom.** The authority appointed an administrator on a caught-up node that had missed one addition. That member's saved
post vanished from every stream.

**Cause.** `ChannelRoster` replaced all statements of earlier administrators with the appointment's copy. An omitted member
counted as never listed, so readers refused its messages and epochs. A missed removal was undone in the same way.

**Fix.** The present administrator decides first, then the appointment. Earlier statements only reduce access: their latest
removal of a device stays in force, and a device that they list and the appointment omits is a former member. A copied entry
ends an epoch's exclusion only with a later addition, or a member that still lacks the removal would grant the key.

**Rejected on paper.**
- A cutoff version in the appointment: a replaced administrator could backdate an addition and get keys.
- The term as the version of every inherited entry. A device that one appointment omits and the next lists has no later
  addition, so the epochs between them could never be granted again. An omission has the version -1, and an inherited removal
  its own version, at most the term.
- Ordering earlier statements by version alone: a replaced administrator's future-dated addition would undo its successor's
  removal at the next stale appointment. They are ordered by their signer's term first.

**Cost.** A replaced administrator can remove each copied member until its successor adds it. An upgrade reinstates the removals
that an appointment had undone, and rotates the key once.

**Tests.** `RosterChangeTest#omittedMemberKeepsItsPostsAndEpochs`, `#replacedAdministratorAddsNobody`. The two
`#laterAppointment...` tests pass without the fix too; they guard against the rejected variants.

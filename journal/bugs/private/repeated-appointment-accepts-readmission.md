# A repeated appointment accepted a replaced administrator's readmission

Found by a tester, a model (`access/repeated_appointment_accepts_readmission`). Release 0.2.0 has it too.

**Symptom.** `set-administrator` ran twice on a node that lacked a removal. The revoked administrator's offline `add-member` then ended that removal,
and the device read the successor's saved post.

**Cause.** The version of an appointment's copy stood for its contents. The second appointment replaces the first, and its copy has the version of the
first term, which exceeds every earlier change. A copy with a later change of another member had the same effect.

**Fix.** An appointment lists the version of each member's last readmission (`RosterCopy`), and no later one of an earlier term counts. A node passes on
only a readmission that the appointment after it had copied, so no second appointment legitimizes one.

**Cost.** 54 bytes in an appointment for each readmitted member, and up to 9 more. `ChannelMembers` and `GET .../members` have `readmissionVersions`.
An appointment from a node or a command of release 0.2.0 has no such list, and keeps the rule of the version.

**Test.** `CopiedReadmissionTest`: five of its six cases failed without the fix. The sixth requires that a copied readmission stays.

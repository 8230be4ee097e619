# A restored administrator's addition had no effect

Found by a tester, a model (`access/restored_administrator_addition_lost`).

**Symptom.** `add-member` returned 200 on a restored administrator, and the member stayed removed.

**Cause and fix.** `PrivateChannel.setMember` signed nothing for a device that its stale roster had. It now signs every addition,
and repeats it as in [journal/bugs/private/restored-administrator-removal-lost.md](restored-administrator-removal-lost.md).

**Cost.** A repeated `add-member` replaces one statement. With a slow clock, an addition is still lost if the node restarts before the
contrary removal returns.

**Test.** `RosterChangeTest#additionOfAPresentMemberOutlastsARemovalFromBeforeARestore`.

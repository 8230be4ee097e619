# A replaced administrator undid a removal that the appointment lacked

- **Found by** a reader of [the earlier fix](replaced-administrator-readmits.md), a model.
- **Cause:** the addition erased the removal. Only an epoch of a member that had both the removal and the appointment kept it in force.
- **Fix:** the removal is permanent, and only the successor ends one that the appointment's copy lacks ([design](../../decisions/permanent-removals.md)).
- **Cost:** if the copy lacks a removal and its genuine readmission, the device reports `awaiting_administrator` until the successor adds it.
  This reverses [an earlier fix](appointment-removes-readmitted-member.md): the two cases have the same statements.
- **Test:** `PermanentRemovalTest#stolenKeyUndoesNoUncopiedRemoval`.

# A restored backup repeated a removal

Found by the private channels' tester, a model (`access/restored_backup_repeats_removal`).

**Symptom.** An administrator removed a member offline, was backed up, and readmitted it. After a restore it removed the member again by itself.

**Cause.** [The fix for lost removals](restored-administrator-removal-lost.md) could not tell an addition that followed the stored
removal from one that preceded it.

**Fix.** A removal has a random id, and each change of a device lists the ids of its last 64 removals. An addition that lists the id ends it.
A look at `identity/` would not cover a restore of the whole data directory. Versions as ids can collide: two histories
with slow clocks both sign the previous version plus 1.

**Cost.** 8 bytes for each removal of that device, up to 512 in one statement.

**Test.** `PrivateKeyDurabilityTest#restoredBackupRepeatsNoRemovalThatALaterAdditionHasEnded`.

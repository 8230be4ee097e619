# A restored administrator's removal was undone

Found by a tester, a model (`access/restored_administrator_removal_lost`).

**Symptom.** A restored administrator with a slow clock removed a member offline. The member read later posts.

**Cause.** The peers had an own addition from after the backup. Its version was higher, so it replaced the removal.

**Fix.** `OwnRosterChanges` remembers each change of this process. `PrivateChannel` signs one again when a contrary own statement
replaces it, before it encrypts or grants anything. A removal is also stored until the channel has been compared with a peer.
An addition never is: a backup with it would readmit a device that was removed later.

**Cost.** The first version [repeated a removal from a backup](restored-backup-repeats-removal.md). The
removal can still be lost if no peer has the contrary addition until after a further restart.

**Test.** `RosterChangeTest#removalOutlastsAnAdditionFromBeforeARestoreAlsoAfterARestart`.

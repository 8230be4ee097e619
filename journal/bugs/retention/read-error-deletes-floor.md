# A read error deleted `floor`

Found by a tester, a model: `scripts/bugs/storage/read_error_deletes_floor.py`.

Two reads failed at a holder's start. It deleted `checkpoint` and `floor`, and lost all 20 retained messages.

**Cause.** `Checkpoint.readFile` returned null for EIO, and `OpenLog.recoverLog` deleted whatever was null.

**Fix.** No floor is deleted, and the opening fails if it needs one and can read none. See [the floor's files](lost-runs-drop-retained-log.md), also for the cost.

**Test.** `FloorFilesTest.keepsFloorThatIsUnreadableAtAnOpening`.

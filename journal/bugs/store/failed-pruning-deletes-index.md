# A pruning that met a read error deleted the index files

Found by a tester, a model: `scripts/bugs/storage/failed_pruning_deletes_index.py`.

An expired segment was unreadable. The failed pruning deleted its `.index`, and after a restart the log never opened.

**Cause.** `OpenLog.addTombstones` made space after every failure, and read errors had become failures.

**Fix.** It deletes those files only on a full disk. The pruning waits for the next run, by which the messages count as lost.

**Test.** `ReadErrorTest.keepsIndexFileOfSegmentThatAPruningCannotRead`.

# A failed lookup erased the outbox

Found by a tester, a model: `scripts/bugs/storage/stat_error_erases_outbox.py`.

A lookup of `store/outbox` failed with EIO at a start. The node ran with an empty outbox, and its next post truncated the file.

**Cause and fix.** `BlockScanner` asked `Files.exists`. It now uses `Disk.readFileBytes`, which throws, so the node does not start.
See [the shared cause](read-error-truncates-log.md). It costs nothing.

**Test.** `ReadErrorTest.refusesStoreWhoseOutboxCannotBeLookedUp`.

# An author that had missed all handovers ignored the successors (fixed)

- **Found by:** A tester (a model), with `operator/absent_author_ignores_successors`.
- **Showed as:** The author reported `saved` with three retired holders, replaced none of their revoked successors, and deleted the only copy.
- **Cause:** Only a member of the stored [holder list](../../decisions/attachment-holder-lists.md) could replace it, and none was left.
- **Fix:** A later list from any other member removes the holders that it omits from the author's list. The author collects new receipts for them.
- **Cost:** The attachment is `stored` until those arrive, and they may come from further members, which adds copies. A faulty member can cause both.
- **Test:** `AttachmentAbsentAuthorTest`.

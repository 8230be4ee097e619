# An archive whose only segment was renamed was never served again

- **Found by** the tester of fixes, a model: `storage/renamed_archive_never_restored`. A follower had 0 of 10 saved posts after the errors had ended.
- **Cause.** Only the opening of a log restored a renamed segment, and a log of 0 bytes was never opened.
- **Fix.** The size of a closed log includes the renamed file. An open log tries it every 16 s and recovers with it; an archive stays open for that.
- **Missed at first.** An open log still measured 0 bytes, so an unfollow dropped it (`storage/renamed_segment_dropped_on_close`, by the storage tester, a model).
- **Cost.** With a lasting bad sector, `doctor` reports an error and `retire` waits until a peer supplies a message or the file is deleted.
- **Left open.** After an append at that position the renamed file is kept but not restored, so its messages must come from peers.
- **Closed later.** `SegmentImporter` appends its records like a peer's, and deletes the file once they are synced. The restoration in place stays, because it
  works at the opening and keeps the offsets. Cost: `retire` now waits until the file is readable, pruned or deleted, since an append says nothing of its content.
  Six cases of `ReadErrorTest` failed before.
- **Tests.** `ReadErrorTest.sizeOfClosedLogIncludesRenamedSegment` and `restoresRenamedSegmentWithoutRestart`.

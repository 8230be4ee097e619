# A bad sector in a small segment kept its log closed

Found by a tester, a model: `scripts/bugs/storage/bad_segment_sector_stops_node.py`.

A segment of one sector was unreadable for good. Its log never opened, so peers never repaired it. [Compression under one name](hot-backup-compressed-segment.md) had caused it.

**Cause.** An opening read either end of the file to learn its form.

**Fix.** Without the form, the opening continues if the `.index` file describes exactly the whole segment, and appends to a new one. Otherwise it still fails.

**Tests.** `ReadErrorTest.opensAndRepairsLogWhoseOnlySegmentStaysUnreadable`, `failsOpeningWhileUnindexedRecordsAreUnreadable`.

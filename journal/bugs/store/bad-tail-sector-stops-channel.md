# A bad sector among the unindexed records kept a log closed

Found by a tester, a model: `scripts/bugs/storage/bad_tail_sector_stops_channel.py`.

After a power loss, `.index` lacked an entry and the segment's last sector was unreadable. The channel never opened again, although three peers
had every message. [My fix for read errors](read-error-truncates-log.md) had accepted that as its cost.

**Fix.** If the error lasts 10 s while `.index` and other parts of the segment are readable, the segment ends at its last readable record.
The file is not truncated, and appends go to a new segment. An error in all files still only fails the opening.

**Cost.** The records from that sector on must come from peers, also if the error ends later. If the first record of a segment is
unreadable and not indexed, the log stayed closed until [a later fix](bad-first-sector-stops-channel.md).

**Tests.** `ReadErrorTest.continuesInNewSegmentOnceUnindexedTailHasStayedUnreadable`, `givesUpNoRecordWhileAllFilesStayUnreadable`.
The cost is the expected failure `recoversUnindexedTailOnceItIsReadableAgain`.

# A replica acknowledged posts before its large log was checked

- **Found by** the tester of fixes, a model: `storage/damaged_replica_acknowledges_unchecked`. The replica could serve none of 40 acknowledged posts.
- **Cause.** The wait for the check ended 15 s after the opening, however much was unread.
- **Fix.** It ends when every segment has been read, or has been unreadable for 10 s. `doctor` reports a wait of 30 s.
- **Rejected.** Counting the 15 s from the first request only moves the bug to a larger log or a slower disk.
- **Regressions of the first version**, found by two models. Only one check ran at a time, so a slow bad sector delayed the
  acknowledgements of other logs (`storage/slow_bad_sector_blocks_other_channels`); now up to four overlap. A slow check was reported although
  no acknowledgement waited any more (history 88440137). Each has a test in `ReadErrorTest`.
- **Cost.** The first acknowledgement after an opening can take one read of the whole log.
- **Test.** `ReadErrorTest.openingCheckStaysPendingUntilItHasReadEverySegment`.

# `follow_scan_delays_caught_up`

- **Found by:** The tester of the recent fixes, a model.
- **How it showed:** An upgraded device with history in 80 channels followed an empty channel, and was not `caughtUp` there within 30 s.
- **Cause:** No header of an earlier release has a complete frontier, so `DependencyReporter` read 4,096 messages of each channel, one message at a time.
- **Fix:** The length of a branch's next read doubles after each complete result, and halves after one that a floor, damage or the byte limit has truncated.
  The branches share the limit of 4,096 messages.
- **Cost:** A scan may read up to twice the messages that it needs, within that limit. Its time still grows with the channel count.
- **Test:** `DependencyEvidenceTest.newFollowReadsIncompleteFrontiersAsRanges`, and the script `order/follow_scan_delays_caught_up`.

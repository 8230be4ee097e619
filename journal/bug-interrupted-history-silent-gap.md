# A holder's crash during a fetch leaves a silent gap (open)

Found by the tester of the second fixes, a model. Retention was extended, and the only holder of old messages crashed while a follower fetched them.
The follower's streams gave messages 1 to 162 and then 1501, without a 410. In one run the follower instead held the later post for more than 60 s.

**Cause, by reading.** The floor was the feed's first branch and the fetched history a later one, so `Extent.isLeadingGap` lets a reader from the start skip the gap.

**Not tried.** Record in the floor's header whether the feed had delivered messages. **Test.** `scripts/bugs/retention/interrupted_history_silent_gap.py`, an expected failure.

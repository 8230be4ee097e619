# History followed its successors after one peer's floor

Found by random history 9200159, on c75b4b0e. A new follower got an author's messages 3 and 4, and 2.5 s later 1 and 2.
The features audit's seed 301 once showed the same effect with an author ten days ahead. That run was not traced; the test has such an author.

**Cause.** The first peer had pruned, and its floor was taken at once. The next peers held the history, and its clocks (none in release 0.1.0, or ahead) could not show that it had expired, so it was owed.

**Fix.** One peer's floor whose clock does not show its age waits up to 10 s for a second vote. Trusting it for good would let one faulty peer hide saved messages.

**Cost and limit.** With one peer, that author's messages arrive 10 s later. If the holder links later still, the history is delivered after them, in preference to never.

**Test.** `HistoryFetchTest#waitsForSecondVoteOnFloorOfAuthorWhoseClockIsAhead`.

# A gap that commit d823aec stored stayed silent

Found by a tester, a model: `operator/upgraded_gap_stays_silent`. A cursor at an author's message 5 continued with message 11 and status 200.

**Cause.** That build gave a floor no offset, so the two messages have consecutive offsets.

**Fix.** Offsets cannot move, because cursors hold them. A read now ends before the first message above such a floor, and fails with `PRUNED`. The resume cursor has the same offset and a mark.
A gap at the log's end was rejected: it follows the later messages. The cost is one map lookup for each record that is read.

**Limit.** A reader that resumes by a plain offset exactly there is not told. No offset lies between the two messages, so it could never continue.

**Test.** `PrunedGapTest#reportsGapThatEarlierReleaseHasGivenNoOffset`.

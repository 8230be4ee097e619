# A post on waking reached a removed member

Found by a tester, a model, on c5910364. A member was removed while the author slept for 7 s.

**Cause.** A wake-up repeated only the comparison of heads, and kept that of the statements. **Fix and cost:** see [the undetected outage](private-undetected-outage-stale-key.md).
**Test.** `RosterCheckTest.postAfterAWakeUpWaitsForALaterLink`.

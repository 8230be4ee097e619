# An appointment from a fast clock beat a later one

Found by the operator tester, a model, on c5910364. The second `set-administrator` exited with 0, and every member named the first appointee.

**Cause, fix and cost:** as for [retention policies](../retention/stale-policy-loses-to-future.md). **Test.** `EnrollmentTest.laterAppointmentWinsThroughAStaleRoster`.

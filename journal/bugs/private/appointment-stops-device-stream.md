# An appointment stopped an omitted member's device stream

Found by a tester, a model (`access/appointment_stops_device_stream`).

**Symptom.** An omitted member's device stream stopped for good, also for its open channels.

**Cause and fix.** The member was unlisted, so its own ordered message became unreadable. It is now a former member:
[journal/bugs/private/appointment-drops-saved-posts.md](appointment-drops-saved-posts.md).

**Test.** `RosterChangeTest#omittedMemberKeepsItsPostsAndEpochs`.

# A short read error hid an intact log until a restart

Found by a tester, a model: `scripts/bugs/storage/read_error_hides_intact_log.py`.

Reads of the only holder's segment failed for 3 s. It stopped serving the log, and its follower reported `current` with 0 of 50 messages.

**Cause.** EIO counted as damage ([the shared cause](read-error-truncates-log.md)), and no lost message was ever read again.

**Fix.** A read error fails the request, which peers repeat, and `CheckSchedule` checks that segment again with a backoff of up to 16 s.
Failing for ever was rejected: a bad sector would never be repaired, and the replica would go on acknowledging. So messages that stay
unreadable for 10 s count as lost, peers supply them, and they return to the vector if the original becomes readable first.

**Cost.** The repair of a bad sector starts 10 s later.

**Tests.** `ReadErrorTest.keepsHeadsDuringShortReadError`, `withdrawsMessagesDuringLongReadErrorAndRestoresThemAfterIt`, `repairsSegmentThatStaysUnreadable`.

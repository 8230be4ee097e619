# A late first link postponed pruning by an hour

Found by a tester, a model: `scripts/bugs/retention/late_link_skips_pruning.py`.

A device got its first link 20 s after its start, and kept 10-day-old messages under a 1-day policy.

**Cause.** The only run had no witness for the clock.

**Fix.** While the clock is unconfirmed and the device has two links, `LogPruner` runs again, with a backoff from 30 s to an hour if they disagree.
A run also leaves a channel to the next one while a peer's statements are uncompared, at most eight times, since that peer may have ended retention.

**Cost.** A slow peer delays deletion by up to two minutes.

**Tests.** `PruningScheduleTest.prunesSoonAfterLateFirstLink`, `waitsForStatementsOfSlowPeerThatHasEndedRetention`.

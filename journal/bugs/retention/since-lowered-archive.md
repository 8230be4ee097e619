# A lower since did not ask the archives again

A tester, a model, found it, with `scripts/bugs/retention/since_lowered_archive.py`. The follower was `current`
without the older history.

**Cause.** Only damage repeated a visit.

**Fix and cost.** Any earlier start of the history repeats all visits, and `current` waits up to 10 s for the linked archives.

**Test.** `ArchiveRevisitTest.lowerSinceFetchesFromArchiveBeforeItIsCurrent`.

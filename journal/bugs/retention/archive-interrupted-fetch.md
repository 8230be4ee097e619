# An interrupted fetch from an archive never resumed

A tester, a model, found it, with `scripts/bugs/retention/archive_interrupted_fetch.py`. The phone stayed
`behind` with a fifth of the messages.

**Cause.** The discovery counted the link as the visit.

**Fix and cost.** `ArchiveClient` knows whether a visit is complete, and has the discovery forget that holder when its link closes
earlier. Clearing all visits in `Discovery.restart`, as first designed, misses a link that fails alone, and repeats every visit at
each reconnection. An archive that cannot open its log is now linked repeatedly.

**Test.** `ArchiveSearchTest.resumesInterruptedFetch`.

# An archive missed the end of retention

A tester, a model, found it, with `scripts/bugs/retention/retention_off_misses_archive.py`. It was online, and
later deleted the saved messages.

**Cause.** Statements spread only between peers, and an archive was a peer for one visit.

**Fix and cost.** A new policy repeats the visits of linked and unlinked archives, which then stay peers for 30 s. Any statement
of a private channel does so for linked ones. Keeping every linked archive as a peer, as first designed, would keep its log open
and send it the announcements of a channel that it has left; `ArchiveTest.sendsNothingOnceItsNeighborsHaveItsLog` forbids that.

**Test.** `ArchiveRevisitTest.archiveGetsPolicyThatEndsRetention`.

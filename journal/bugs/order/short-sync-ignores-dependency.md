# Short syncs ignored a header that named a missing saved post

Found by a tester, a model, on 3c98c371 (`order/short_sync_ignores_dependency`). Each sync reported `caughtUp` in 0.06 s.

**Cause.** Only a tick turned a dependency into evidence. Ticks stop offline, and the first follows half a second after `connect`.

**Fix.** The end of the last link promotes all candidates, as a restart does. A sync also waits while a candidate from a backlog is missing.

**Cost.** A device that loses its links while such a message is in flight is `behind` at once, not after 15 s online.

**Test.** `ShortSyncTest.syncIsIncompleteWhileAHeaderNamesAMissingSavedPost`.

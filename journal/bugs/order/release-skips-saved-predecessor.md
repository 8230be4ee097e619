# Release skips saved predecessor

- **Found by** a tester, a model. An author loses an unsaved post with its disk, posts again before its older messages
  are back, and then releases its readers without the older saved post of that channel; a reader gets a later post of another channel first.
- **Cause:** DependencyAuditor.auditChannel names the last surviving message as min(feed length, first new sequence number - 1). After a
  fork at sequence 1 that is 0, although the author has recovered the saved branch, and StoreStreams.findDependency turns a release with 0
  into NOT_AWAITED.
- **Fix:** A release also names the recovered heads by sequence number and tag, and readers wait for them.
- **Cost:** Two optional fields in `Release`.
- **Test:** `RecoveredOrderTest#releaseNamesBranchThatWasRecoveredAfterAFork`, and `scripts/bugs/order/release_skips_saved_predecessor.py`.

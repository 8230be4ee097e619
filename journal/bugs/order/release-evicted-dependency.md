# Release evicted dependency

- **Found by** a tester, a model. An author with a long history of posts in quick succession loses an unsaved post with
  its disk, and never releases the readers that wait for it.
- **Cause:** DependencyAuditor.addDependency keeps the 4,096 dependencies on a channel that were added last, and assumes that these are the
  newest. After the loss of the store every recovered header adds its once unsaved dependencies, in the order of the catch-up, so the old
  ones of a long feed evict the lost one of a short feed before auditChannel has checked any of them.
- **Fix:** A recovered dependency that the log satisfies is not added, and the limit drops the lowest sequence numbers.
- **Cost:** One lookup for each recovered unsaved dependency.
- **Test:** `RecoveredOrderTest#releasesMoreLostPostsThanOneStatementHolds`, and `scripts/bugs/order/release_evicted_dependency.py`.

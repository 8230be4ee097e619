# Busy author no release

- **Found by** a tester, a model. An author loses an unsaved post with its disk and then posts in that channel as fast as
  its uplink allows, and its readers, which hold all of those posts too, are not released.
- **Cause:** DependencyAuditor.auditChannel counts a second only if FeedWriter.isFeedComplete at the tick, which requires that no draft
  exists. On a saturated uplink a draft is always waiting for its batch, so the 60 ticks are not reached.
- **Fix:** A release depends on the own feed alone, and omits only the dependencies on present drafts.
- **Cost:** None.
- **Test:** `RecoveredOrderTest#releasesLostPostWhileADraftWaits`, and `scripts/bugs/order/busy_author_no_release.py`.

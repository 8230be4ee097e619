# Paused author no release

- **Found by** a tester, a model. An author that has paused a channel loses an unsaved post there with its disk, and
  never releases the readers that wait for that post.
- **Cause:** DependencyAuditor.auditChannel counts only the seconds in which FeedWriter.isFeedComplete, and that requires
  Channel.isCaughtUp. A paused channel with another author's backlog is never current, although it fetches and compares the own feed.
- **Fix:** A release needs a conclusive comparison, and neither an offer nor evidence of an own message. The channel need not be current.
- **Cost:** None.
- **Test:** `RecoveredOrderTest#releasesLostPostOfPausedChannel`, and `scripts/bugs/order/paused_author_no_release.py`.

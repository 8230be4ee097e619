# A damaged feed lowers the bound in a dependency (fixed)

- **Found by:** Random history 3000000401332 at ebbfc079, `device_order`.
- **Cause:** Read errors had lasted over 10 s, so the author's log counted its whole feed as lost. A post in another channel then named
  a draft of that feed with the bound 1, and not 55. The dependency had no draft timestamp, which marks a bound that may be far too low,
  because this process had already sequenced a post. So signing did not raise the bound, and a cache took it for an evicted message.
- **Fix:** A feed's end is unknown after damage, as after a start, until the next post is sequenced.
- **Rejected, by reasoning:** The watermark as the bound. If peers never return the feed, the draft is signed below it, and readers would not find it.
- **Wrong guess:** That `recoveredCount` counted drafts whose lookup had failed. The trace had it at 0.
- **Test:** `BudgetHistoryTest#dependencyOnDraftOfDamagedFeedIsAboveEveryFloor`.

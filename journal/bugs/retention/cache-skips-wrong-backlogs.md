# A cache skipped a backlog that fitted, and downloaded one that did not

Found by two testers, both models, on 3c98c371. `clients/fitting_backlog_is_skipped` lost a quarter of a backlog of 66% of the limit, and
`retention/fast_cache_downloads_backlog` received 14 to 20 MB under a limit of 8 MiB.

**Cause.** Two rules decided on a skip. Every poll about an unknown feed asked for one, and a known feed was checked once a second while its download ran.

**Fix.** `BacklogLimit` decides when an offer is admitted and when a poll starts, from the admitted and the withheld heads. A feed's download waits for its poll.

**Cost.** One round trip before a backlog above three quarters of the limit, or up to 2 s with fewer than three peers.
**Tests.** `SkippedBacklogTest.fetchesFittingBacklogOfUnknownAuthor` and `downloadsOnlyTheNewestPartAfterOneGap`.

# Behind cut before evidence

- **Found by** a tester, a model. A phone is `behind` for more than 30 s, loses its source just after the longest feed is
  complete, and reports `caughtUp` without the other authors' saved messages.
- **Cause:** PreviewFetcher.requestEvidence asks for the head of one feed, and ChannelCatchUp.requestEvidence asks for the next only after
  that one is stored. If the link is cut in between, no evidence is left, and SyncStateMachine.isComparisonComplete succeeds after its 15 s
  timeout although lostCount is positive.
- **Fix:** See journal/bugs/order/evidence-covers-one-feed.md.
- **Cost:** The same.
- **Test:** `BacklogEvidenceTest#staysBehindAfterOnlyTheLongestFeedHasArrived`, and `scripts/bugs/order/behind_cut_before_evidence.py`.

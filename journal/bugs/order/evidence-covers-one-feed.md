# Evidence covers one feed

- **Found by** a tester, a model. A phone is `behind` on two authors' backlogs for 35 s and loses its source; another
  member supplies only one author's messages, and the phone reports `caughtUp` without the other's.
- **Cause:** ChannelCatchUp.requestEvidence obtains evidence only while none is missing, so BacklogEvidence has the head of the longest feed
  alone, however long the source is linked. Any holder of that one feed erases it, and SyncStateMachine then has no record of the rest of
  the backlog.
- **Fix:** Once a backlog has lasted for two ticks, `PreviewFetcher` requests the head of every missing feed, one after another from each
  peer. Requesting all at the start failed `CatchUpTest.servesACrowdOfClientsAndStarvesNobody`, because these responses share the source's
  budget for repairs.
- **Cost:** One message for each missing feed. A source that is lost within 2 s still leaves evidence of one feed only.
- **Test:** `BacklogEvidenceTest#staysBehindAfterOnlyTheLongestFeedHasArrived`, and `scripts/bugs/order/evidence_covers_one_feed.py`.

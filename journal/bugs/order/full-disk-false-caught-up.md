# Full disk false caught up

- **Found by** a tester, a model. A follower with a full disk cannot store 100 saved posts that four members offer for 40
  s; when they go offline it reports caughtUp without those posts.
- **Cause:** Each failed write makes Channel.isWritable false for a second, so Download.getDueBytes is 0 and ChannelCatchUp.runMaintenance
  never requests evidence; RangeVerifier.onAppendFailed records none for the verified ranges either. When the offers leave with their peers,
  SyncStateMachine.isBarrierReached holds and nothing refutes `current`.
- **Fix:** A full disk no longer stops the requests for evidence, which now cover a gap of one message too.
- **Cost:** Evidence can name an unsaved message. [journal/bugs/order/evidence-of-unsaved-message.md](evidence-of-unsaved-message.md) has that regression and its fix.
- **Test:** `BacklogEvidenceTest#staysBehindOnOneMessageThatAFullDiskRefused`, and `scripts/bugs/storage/full_disk_false_caught_up.py`.

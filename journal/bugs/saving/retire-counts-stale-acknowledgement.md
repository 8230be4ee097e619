# `retire` counted acknowledgements from before a removal

- **Found by:** The tester of the last fixes, a model (`operator/retire_counts_stale_acknowledgement`).
- **How it showed:** The holders stalled for 2.4 s, while a retiring administrator lost its uplink and removed a member. The command exited with 0,
  the removal was lost, and the removed member read a later post.
- **Cause:** An acknowledgement names no statement, so the answer to an earlier request counted for the next one.
- **Fix:** After a new statement, a peer of that time counts only once its status has the same statements.
- **Cost:** The wait for that status.
- **Test:** `PrunedLogRetirementTest.delayedAcknowledgementCoversNoLaterStatement`.

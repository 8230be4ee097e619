# A new log inherited the holding times of a lost one

Found by the operator tester and by the record tester, both models: `operator/stale_holding_times_prune_new_posts` and
`retention/replaced_log_inherits_holding_times`. A holder lost a log but not its `state`, restarted twice, and pruned saved posts that were a minute old.

**Cause.** A checkpoint named only a position. The lower positions of the shorter log were first written 15 s after the start, and the next process saw a log that had grown again.

**Fix.** Each checkpoint has the hash of the messages before its position, and counts only while the log has that hash there. An earlier write would not do: it can fail,
and a restored `state` brings the old value back. Checkpoints beyond the log's end are dropped. Those of earlier releases get their hashes when they are first read.

**Cost.** Four bytes for each checkpoint, and one index search for each pruning or `since` request. After the loss of a log's end, the messages since the last intact checkpoint are held for a whole period again.

**Tests.** `FormerHistoryTest#appliesNoHoldingTimeOfLostLogToNewMessages`, `PrunedPrefixTest#keepsHashOfMessagesBeforePositionAcrossAppendsAndPruning`.

# A reader that waits on an empty channel is not told of pruned messages

- **Found by:** The clients tester, a model.
- **How it showed:** `baltic tail --follow` ran on an empty channel. Its device was offline while messages 1 to 5 were saved and pruned. It then printed 6 to 10 without an error.
- **Cause:** Both streams skipped every gap until a reader's first message, however long it had waited.
- **Fix:** `StreamStart` ends that an hour after a read has found a channel caught up. `tail` reports the end of such a stream itself, since it has no cursor to ask with.
- **Rejected, by reasoning:** ending it at the catch-up. Floors of the old history may be stored after that, so a new device's first read could fail.
- **Cost:** After that hour, following a channel with a pruned history fails the device stream's read once, as it does after a first message.
- **Left:** A reader that restarts before its first message has no cursor, and begins anew. So does an HTTP client that reconnects without
  reading the trailer (`clients/waiting_http_reader_misses_pruned_gap`, found by the tester of this fix). A cursor for an empty stream was not tried.
- **Test:** `PrunedGapTest.reportsFirstGapOnlyToReaderThatHasWaitedSinceCatchUp`, and `clients/waiting_reader_misses_pruned_gap`, which alone covers `tail`.

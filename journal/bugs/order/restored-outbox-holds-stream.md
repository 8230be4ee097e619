# Restored outbox holds stream

- **Found by** a tester, a model. A device is restored from a backup that has an unsaved post, and posts on; the readers'
  device streams then hold its saved posts, although nothing is missing.
- **Cause:** FeedWriter.getFrontier pairs the tag of the last draft with a sequence number computed from the end of the feed. A restored
  draft is already in the feed, below the messages that were recovered after it, so the dependency (sequence of the feed's end, tag of the
  old draft) matches no message in ChannelReader.findOffset. Only the author's release ends the hold, after 60 s of being current; readers
  wait for ever if it goes offline first.
- **Fix:** The frontier is the last draft that the log lacks, or else the log's heads.
- **Cost:** None.
- **Test:** `RecoveredOrderTest#frontierOmitsRestoredDraftThatTheLogHas`, and `scripts/bugs/record/restored_outbox_holds_stream.py`.

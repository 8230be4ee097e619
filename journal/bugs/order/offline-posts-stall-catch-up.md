# Offline posts stall catch up

- **Found by** a tester, a model. An offline device uploads two files of readings with `baltic post --lines`, one to each
  of two channels, and after it reconnects it is too busy to fetch its own backlog within 60 s.
- **Cause:** Every post made offline in the second channel names the first channel's last draft, and Publisher.raiseDraftBounds calls
  FeedWriter.findBound for each, which scans all drafts of the first channel. One batch of 256 posts thus blocks the protocol thread for
  seconds, which the node also takes for a suspension that voids its comparisons.
- **Fix:** Later posts no longer repeat the dependency, and `DraftIndex` finds drafts by tag and id without a scan.
- **Cost:** Three index entries for each draft.
- **Test:** `RecoveredOrderTest#offlinePostNamesOtherChannelOnce`, and `scripts/bugs/clients/offline_posts_stall_catch_up.py`.

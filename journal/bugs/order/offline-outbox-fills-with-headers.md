# Offline outbox fills with headers

- **Found by** a tester, a model. A device that has posted once in each of 300 channels goes offline and posts short
  readings to another, and gets 507 disk_full after a few thousand of them, under 100 KB in all.
- **Cause:** While a channel is not caught up, FeedWriter.mayBeInFeed is true for every post, so PostOrder.recordPost keeps the old
  postIndex and each further post repeats the dependencies on all other channels. DiskOutbox.countBytes charges 22 bytes for each against
  the 32 MiB, and every follower later stores them too.
- **Fix:** `mayBeInFeed` is deleted: whoever drops a repeat passes its dependencies on (journal/bugs/order/repeat-drops-dependencies.md).
- **Cost:** None.
- **Test:** `RecoveredOrderTest#offlinePostNamesOtherChannelOnce`, and `scripts/bugs/clients/offline_outbox_fills_with_headers.py`.

Superseded by [whole-frontier drafts](../../decisions/whole-frontier-drafts.md).

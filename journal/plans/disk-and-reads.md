# The cost of the disk and of reads: state and next steps

Decisions: [the write-ahead log](../decisions/write-ahead-log.md), [checks after a start](../decisions/checks-after-a-start.md) and [stream reads](../decisions/stream-reads.md).

| Target | State |
| --- | --- |
| 100 channels with syncs of 100 ms | 7 s, from 72 s |
| A start with a store of 202 MB | Reads 3 MB, from 203 MB |
| 6 bytes at the block device for each payload byte | With the write-ahead log alone: 5.8 on a passive phone, from 20; 25.5 on one that posts and reads, from 44 |
| The same at `62dd1649`, with batched pushes and a padded order file; one run of 15 s on a busy machine | 119 messages/s ; passive: 6.0 bytes per payload byte, 1.03 flushes per message ; posting and reading: 12.4 bytes per payload byte, 2.45 flushes per message |
| The same with pushes synced at most every 50 ms | Passive: 5.0, with 0.46 flushes per message. Posting and reading: 10.6, with 1.85. |
| Twice the reads | 1 KiB: library 1.7 times, HTTP 2.0. 100 B: 2.4 and 3.0. 60 KB: 1.1 |
| Twice the saved posts | **Missed:** 1.06 to 1.08 times at `908cba4b` |
| The store's share of a return's and a live message's CPU time | Not measured after the changes |
| A store of 30 million messages | Not run |

## Next steps

1. A checkpoint now syncs the index files that it covers, since a power loss could leave a hole that no recovery reads. A hole from before that change stays; the daily pass could rewrite it.
2. **Saved posts.** See [post-cost.md](../decisions/post-cost.md). Each post still makes two appends to the outbox, which are about 5% of the author's CPU time.
3. **A phone that reads its device stream** syncs the order file apart from the round. Put that append into the write-ahead log.
4. Run `baltic bench aged-store`. Its fixtures have no `checked` file, so each measured start still begins a pass.
5. The histories' power loss does not bring back deleted files, and drops nothing in `device-stream/` or outside `store/`.
6. Seen in the profiles of a live message, before these changes: checkpoints 3.4%, parsing the header's extension in `FeedMatcher.hasPossibleRepeat` 1%, `stat` calls 1%.
   In a return, history pages took 3.5% and `FeedMatcher.findMessage` 1.4%.

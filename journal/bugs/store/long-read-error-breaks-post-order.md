# A long read error after a kill misordered an author's channels

- **Found by** the author of the fix of [an earlier bug](unreadable-head-drops-dependency.md), a model, as its limit. On real processes a follower's
  device stream was `second, first`.
- **Cause.** `PostOrder` was stored once a second. A saved post left the outbox before that, so after a kill only its log could name it.
  The next post omitted it if that log failed to open, or was unreadable for 10 s.
- **Fix.** `Publisher.storeFrontier` writes the order before a batch leaves the outbox. The round that syncs the outbox syncs it too.
- **Rejected.** Waiting for the log without a timeout: one bad file would stop the posts of all channels.
- **Cost.** One more write and sync of `state` for each saved batch. The write grows with the channels in which the device has posted.
- **Limit.** The two files are not synced atomically. A power loss between the syncs, or a refused write of `state`, followed by such a read error,
  can still omit the dependency. This was not reproduced.
- **Tests.** `LostPostTest.postDuringALongReadErrorFollowsASavedPost`, and `storage/long_read_error_breaks_post_order`.

Superseded by [whole-frontier drafts](../../decisions/whole-frontier-drafts.md).

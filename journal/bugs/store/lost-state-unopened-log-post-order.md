# After the loss of `state`, a log that failed to open misordered an author's channels (partly fixed)

- **Found by** the author of the fix of [an earlier bug](../order/lost-state-device-order.md), a model, as its limit. On real processes a follower's device stream was
  `second, first`, although the read error had ended before the author was online.
- **Cause.** Without `state`, only the log names the earlier post. The first post of a process tried once to open it, and ignored a failure.
- **Fix.** `UnreadHeads` also awaits each unrecorded log that has failed to open and of which `PostOrder` has no frontier. Each maintenance
  retries the opening. Its own heads are then added to the drafts when they are signed, as for an unreadable head of an open log.
- **Cost.** While such a log stays unreadable, the first posts of a process are published 10 s later. `doctor` shows the failed opening.
- **Rejected.** Waiting without a timeout: one bad file would keep the posts of all channels on a failing disk, without a copy.
- **Left open.** The dependency is still omitted if the error lasts over 10 s online
  (`LostPostTest.postAfterLossOfStateFollowsAChannelWithALongReadError`, expected to fail). By reading, it is also omitted if the author
  restarts before the draft is signed.
- **Tests.** `LostPostTest.postAfterLossOfStateFollowsAnUnreadableChannel`, which was expected to fail,
  `postAfterLossOfStateWaitsForAnUnreadableChannelOnceOnline`, `postAfterLossOfStateIsSavedWhileAnotherChannelStaysUnreadable`, and
  `storage/lost_state_unopened_log_post_order`.

Two testers of this fix, both models, showed remaining cases, which are expected failures: a restart before the draft is signed
(`storage/lost_state_restart_post_order`), and a timeout that, once started, also runs while the device is offline (`storage/opening_timeout_expires_offline`). No fix was tried.

Superseded by [whole-frontier drafts](../../decisions/whole-frontier-drafts.md).

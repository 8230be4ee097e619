# Wiped author slow clock order

- **Found by** the order tester, a model: `scripts/bugs/order/wiped_author_slow_clock_order.py`. After the loss of the store, an offline post
  with a slow clock and a restart, readers got that post before an earlier one in another channel.
- **Cause.** A draft that survives a restart may come from a backup, and so may be older than a recovered message. Timestamps decided.
- **Fix.** A message that followed the draft names it, or a successor, in its [frontier](../retention/since-hidden-dependency.md). So if the log has
  all that a recovered header names in the draft's channel, the draft follows that message, whatever the clocks say.
- **Rejected.** Marking the drafts of a store that has never been compared: a backup of a new device has such drafts too.
- **Cost.** None. Timestamps still decide for a header of an earlier release, and for one that names a lost post.
- **Tests.** `RecoveredOrderTest#reloadedDraftFollowsRecoveredMessageWithLaterTimestamp`, and `#restoredDraftFollowsNoMessageThatNamesIt` for
  the opposite case.

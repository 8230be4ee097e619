# An archive sent history that `since` excludes

Found by a tester, a model: `retention/since_archive_sends_excluded`, and the earlier case `since_archive_source`.

A follower with `since` got the older messages too, from a holder that had unfollowed the channel.

**Cause.** Holding times were written only by a pruning run, and that run dropped those of closed channels. The archive could not show that a message was old.

**Fix.** They are written when a channel closes, which costs one small write if they have changed. A process that stops still loses the samples since the last run; their messages' age is then in doubt, and they are sent.

**Test.** `FormerHistoryTest#excludesOldMessagesAsArchiveThatNoPruningRunHasSeen`.

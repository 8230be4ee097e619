# An unfollow hid another channel's pruning from the device stream

Found by a tester, a model: `retention/pruned_count_collision`. Five unread messages were removed without a 410.

**Cause.** The cursor holds the sum of the followed channels' floors. An unfollow lowered that sum, and an equal pruning restored it.

**Fix.** The sum includes the unfollowed channels that the stream has scanned, so it only grows. A hash of the floors, tried earlier, changed the cursors of released builds.

**Cost.** Each such archive is opened once in a process. If it has pruned since the last start, a reader among removed messages can get one more 410.

**Test.** `PrunedGapTest#reportsPruningThatEqualsThatOfUnfollowedChannel`.

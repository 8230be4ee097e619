# Messages that were stored without offsets returned after their pruning

Found by random history 8200351, on 0a75293c. A follower got an author's messages 19 and 20 a day after 21 to 25, and pruned content was on its disk again.

**Cause.** It had stored those two below a pruned floor without offsets, which joined its two branches. Only delivered messages got tombstones, so after the next pruning the log took its
record of the feed for complete, and the two for a backdated fork. It fetched them and their predecessors from a peer that had not pruned yet.

**Fix.** Every pruned message gets a tombstone. That costs about 12 bytes for each one without an offset.

**Test.** `PrunedPrefixTest#deliversNoMessageThatItHasStoredWithoutOffsetAndPruned`.

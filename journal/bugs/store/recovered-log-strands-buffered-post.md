# A buffered post was stranded when its predecessors returned

Found by a tester, a model: `scripts/bugs/record/recovered_log_strands_buffered_post.py`.

After 14 s of read errors a follower never got a post that was pushed just afterwards.

**Cause.** The post waited in the reorder buffer while its predecessors counted as lost. They returned without an append, and only appends drain that buffer.

**Fix.** `MissingFeeds.refreshAllFeeds` discards the ranges that would now attach, so that they are requested. That costs one more fetch of them.

**Test.** `LogRepairTest.appendsPostThatWasBufferedWhileItsPredecessorsCountedAsLost`.

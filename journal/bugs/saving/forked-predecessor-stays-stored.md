# In a forked feed a post stayed stored after its successor was saved

A tester, a model, saw it once, and a test in virtual time reproduced it by dropping one acknowledgement of each
holder.

**Cause.** An acknowledgement covered earlier batches only while the feed had one head.

**Fix and cost.** `SaveCoverage.isOnChain` decides it, with up to two reads in a forked feed.

**Test.** `SaveCoverageTest.acknowledgementSavesPredecessorInForkedFeed`.

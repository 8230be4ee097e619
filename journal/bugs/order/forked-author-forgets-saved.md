# After a kill, an author with a forked feed counted a saved post as unsaved

- **Found by** the tester with the recorded load, a model: `record/forked_author_forgets_saved`.
- **Cause.** The watermark is written once a second, and only a feed with one head recovers it from the outbox.
- **Fix and cost.** A forked feed writes and syncs its watermark with each saved batch.
- **Test.** `SaveCoverageTest.savedPostOfForkedFeedIsNotCountedAfterKill`.

# Three posts with a lost epoch hid a later saved post

Found by a tester, a model: `scripts/bugs/access/lost_epoch_posts_block_stream.py`.

After the restore of a hot backup, members' streams ended before three unreadable posts, without an error, although a readable one followed.

**Cause.** A stream passes an unreadable message only if a readable one follows. `PrivateReader` tested only each author's next message.

**Fix.** It searches each author's later messages, and remembers the range without a key until the key ring changes.

**Cost.** One read of each unreadable message for each key ring, only while a stream waits at an overdue message.

**Test.** `ReadablePostTest.streamReportsLoggedPostsWhoseEpochAndDraftsAreLost`.

# A bad sector among the holders blocked all posts

Found by a tester, a model: `scripts/bugs/storage/bad_holders_sector_blocks_posts.py`.

With one sector of `store/holders/` unreadable for good, every new post got 500. [My own fix for read errors](read-error-forgets-saved-posts.md) had caused it.

**Cause.** Each post is looked up there, and a read error now failed the lookup for ever.

**Fix.** For searches, a page of a `SortedRun` counts as damaged from 10 s after its first failed read, until a read succeeds. Merges still fail, and so drop nothing.
Skipping it at once was rejected: a short error would then publish a retry twice.

**Cost.** In each process, the posts that need that page fail for 10 s.

**Test.** `ReadErrorTest.skipsHoldersThatStayUnreadableWithoutDroppingThem`.

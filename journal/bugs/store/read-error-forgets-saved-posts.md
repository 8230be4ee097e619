# A read error dropped the holders of saved posts

Found by a tester, a model: `scripts/bugs/storage/read_error_forgets_saved_posts.py`.

One read of `store/holders/` failed at a start, and 53 of 70 sampled saved posts then had status 404.

**Cause.** `HolderTable` took EIO for damage ([the shared cause](read-error-truncates-log.md)). It left the run out, and a merge dropped its rows for good.

**Fix.** The run stays, a lookup fails while it is unreadable, and a flush that cannot merge writes a run of its own. The cost is more runs meanwhile.

**Test.** `ReadErrorTest.keepsHoldersThatWereUnreadableAtAStartAndInAMerge`.

# The metric omitted the unsaved posts of an unfollowed channel

A tester, a model, found it, with `scripts/bugs/storage/unsaved_count_unfollowed.py`. `/v1/posts` listed 37
posts, and the metrics added up to 0.

**Cause.** The status had rows only for followed channels.

**Fix and cost.** See [journal/bugs/saving/retire-unfollowed-unsaved.md](retire-unfollowed-unsaved.md).

**Test.** `UnsavedStatusTest.reportsUnsavedPostsOfUnfollowedChannel`.

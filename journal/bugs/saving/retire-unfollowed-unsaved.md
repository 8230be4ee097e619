# The status omitted the unsaved posts of an unfollowed channel

A tester, a model, found it, with `scripts/bugs/operator/retire_unfollowed_unsaved.py`. An operator who retired
the device as documented lost them.

**Cause.** The status had rows only for followed channels.

**Fix and cost.** `NodeStatus.unfollowedUnsavedCounts` has them, and `status`, `doctor` and the metric show it. It costs nothing.

**Test.** `UnsavedStatusTest.reportsUnsavedPostsOfUnfollowedChannel`.

# Following an open archive kept its comparisons

A tester, a model, found it, with `scripts/bugs/retention/refollow_retention_caught_up.py`. The phone was
`current` without the posts that it had missed.

**Cause.** An archive discards offers under a policy, and its peers still counted as compared.

**Fix and cost.** Every change from the role of an archive restarts the comparisons, which costs one of each.

**Test.** `ArchiveRevisitTest.followOfOpenArchiveIsCurrentOnlyWithMissedPosts`.

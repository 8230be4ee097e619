# A post with a revoked holder was not listed

A tester, a model, found it, with `scripts/bugs/access/revoked_holder_unlisted_post.py`. It was `stored` by id,
with an empty list and an `unsavedCount` of 0.

**Cause.** The list and the count read only the outbox.

**Fix and cost.** See [journal/bugs/saving/retire-after-holders-revoked.md](retire-after-holders-revoked.md).

**Test.** `SaveCoverageTest.countsAndListsExactlyThePostsOfRevokedHolders`.

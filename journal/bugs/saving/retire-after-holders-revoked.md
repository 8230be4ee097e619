# UNSAVED was 0 after the holders were revoked

A tester, a model, found it, with `scripts/bugs/operator/retire_after_holders_revoked.py`. The posts were
`stored` by id, but neither listed nor counted, so retiring the author lost them.

**Cause.** "Unsaved" meant "in the outbox". The watermark knew the holders of one message, and only if the last process had
flushed it.

**Fix.** `SaveCoverage` derives the unsaved suffix of each branch from the log and the `Watermark`, which now keeps the holders of
each head and of up to 16 earlier messages. The state by id, the list, the count and the new batches of `SaveTracker` all come
from it. A watermark that lacks the last post takes its holders from the outbox, so a crash or an upgrade needs no new
acknowledgements. The list is read in pages.

**Cost.** The heads of a forked feed, and of a feed that a restored author has fetched, are saved once more, which may recruit
replicas. Where the watermark has no earlier record, as after an upgrade, the list and the count cover the whole feed until the
head is saved again.

**Rejected.** Counting by the outbox's row of each post is exact, but reads the whole feed on the protocol thread for each status.
Saving every head again when the watermark is stale, as first designed, shows the whole history as unsaved after each upgrade or
kill.

**Test.** `SaveCoverageTest.countsAndListsExactlyThePostsOfRevokedHolders` and `savesEachBranchOfForkedFeed`.

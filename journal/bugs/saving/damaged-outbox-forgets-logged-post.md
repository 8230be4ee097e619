# A logged post whose outbox block was damaged was never saved

A tester, a model, found it, with `scripts/bugs/storage/damaged_outbox_forgets_logged_post.py`. The author
answered 404 for it.

**Cause.** Every own message outside the outbox counted as saved, and only the outbox knew post ids.

**Fix and cost.** `Publisher.getHolders` falls back on the log, which it opens if necessary. See
[journal/bugs/saving/retire-after-holders-revoked.md](retire-after-holders-revoked.md).

**Test.** `SaveCoverageTest.savesLoggedPostsThatTheOutboxHasLost`.

# Saved posts were unknown after a restore

A tester, a model, found it, with `scripts/bugs/operator/hot_backup_forgets_saved_posts.py`. The author answered
404 for them.

**Cause.** The backup had their rows neither in `outbox` nor in `holders/`.

**Fix and cost.** `Publisher.getHolders` finds the post in the log, and reports the holders of a successor. See
[journal/bugs/saving/retire-after-holders-revoked.md](retire-after-holders-revoked.md).

**Test.** `SaveCoverageTest.savesLoggedPostsThatTheOutboxHasLost`.

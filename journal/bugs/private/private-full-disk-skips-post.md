# A stream skipped a new member's post after a full disk

Found by a tester, a model, on c5910364. The reader had dropped the addition, and after 30 s took the author for a device that was never a member.

**Cause, fix and cost:** see [the dropped removal](private-full-disk-stale-key.md). **Test.** `UnwrittenStatementTest.takesEffectAtOnceAndCountsAsHeldOnlyOnceItIsWritten`.

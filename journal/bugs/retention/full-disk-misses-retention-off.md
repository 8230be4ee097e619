# A full disk missed the end of retention

Found by a tester, a model, on c5910364. The follower dropped the policy `--days 0`, and deleted 300 saved messages by the old one.

**Cause, fix and cost:** see [the dropped removal](../private/private-full-disk-stale-key.md). **Test.** `UnwrittenStatementTest.policyThatEndsRetentionPreventsPruning`.

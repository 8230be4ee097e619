# A removal was dropped on a full disk

Found by a tester, a model, on c5910364. After space was freed, the author posted under the old key, and the removed member read the post.

**Cause.** `StatementSet.addStatement` wrote before it added. `AntiEntropy` swallowed the failure, and counted the comparison as finished.

**Fix.** `keepStatement` adds a verified statement whether or not its write succeeds. `PendingStateWrites` retries each second. It belongs to the device
and not to the set, because the pruner reads a new set and a channel can close meanwhile. `containsAll`, and so an acknowledgement, waits for the write.
`addStatement` first writes all that is pending, so that its caller confirms nothing that is only in memory.

**Cost.** Unwritten statements stay in memory, within the signers' quotas. A restart on the full disk forgets them until the next comparison.

**Tests.** `RosterCheckTest.removalThatArrivedOnAFullDiskCounts` and `UnwrittenStatementTest`.

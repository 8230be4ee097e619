# The outbox kept the payload of an evicted post

Found by random history 5000000300102, and traced by a model.

A cache restarted on a full disk and evicted a saved own post. Two minutes after the disk had space again, `outbox` still had its text.

**Cause.** The start of a pruning requested one rewrite of `outbox`. Nothing repeated a rewrite that failed, or that a kill prevented,
until the next pruning.

**Fix.** Every 10 s, the store repeats the rewrite while the file has a payload that was saved before the last pruning. After a start, that
includes each replayed payload once an open log has a pruned prefix.

**Cost.** One background rewrite, 10 s after the start of a device that has a pruned log and has posted since its last rewrite.

**Test.** `OutboxErasureTest.repeatsFailedErasure`.

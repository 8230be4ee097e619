# A damaged replica acknowledged posts before its check had found the damage

Found by a model, as another sample of [the damaged replica](damaged-replica-acknowledges.md):
`scripts/bugs/storage/damaged_replica_acknowledges_early.py`.

One bit flipped in the seventh segment of a stopped replica. It acknowledged 40 posts right after its restart, and as their only holder
supplied 3,402 of 3,450 messages.

**Cause.** The check after an opening read one segment a second, and nothing waited for it.

**Fix.** `ReplicaAcknowledger` holds its acknowledgements while `MessageStore.requestOpeningCheck` is true. The request lifts the limit on the
check's reads for that log.

**Cost.** The first acknowledgement after an opening takes one read of the log. The wait ends after 15 s in any case, because a phone with a
log of many gigabytes would otherwise acknowledge nothing in a session. Damage beyond what 15 s can read is like damage that occurs
just after an acknowledgement, which no check can exclude: that holder's log is not intact, and the other three remain.

**Tests.** `RecruitingTest.replicaAcknowledgesOnlyAfterItsOpeningCheck`; `ReadErrorTest.requestedOpeningCheckFindsDamageWithoutATick` and
`openingCheckOfUnreadableSegmentEndsWithItsLoss`.

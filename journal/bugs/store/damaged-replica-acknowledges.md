# A damaged replica acknowledged posts that it could not serve

Found by a tester, a model: `scripts/bugs/storage/damaged_replica_acknowledges.py`.

One bit flipped in a stopped replica's segment. It later acknowledged 40 successors, and as their only holder supplied none.

**Cause.** Only reads found damage, and nothing reads a replica's log.

**Fix.** `LogVerifier` checks every segment of each open log after its opening and then daily, one at a time and about 32 MB a second.
Damage withdraws the author's later messages from the vector, so nothing is acknowledged until peers have repaired it.

**Cost.** Each opening reads the whole log in the background. [Acknowledgements wait for it](damaged-replica-acknowledges-early.md).
 A closed archive is checked only while a visitor keeps it open.

**Tests.** `ReadErrorTest.findsDamageThatNobodyReads`, `findsLaterDamageWithinADay`.

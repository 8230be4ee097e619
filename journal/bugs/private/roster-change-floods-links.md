# A roster change moved megabytes on the live lane

Found while measuring a roster's 250th change on real processes (`check_idle_costs.py roster`): 128 members, of which 124 have not followed yet, so each rotation
signs a credential grant for each of them, about 43 KB. A phone with three links transferred 6.4 MB for one change. At 1 Mbit/s that holds live messages for 50 s (calculated).

**Causes.** A differing part of up to 48 statements was listed whole, and with 250 differences among 2,000 statements every part differs. Each new status also restarted the
comparison, which discarded the statements in flight.

**Fix.** `SetReconciler` splits a part of over 2 KB into single items before it lists any, which costs one round trip. No list of heads is that large. `AntiEntropy` starts the
next comparison when the running one has ended. The two changes were not measured separately.

| Median of nine changes, one run each, KB | Transferred: first, last | Written: first, last |
| --- | --- | --- |
| Before | 1,028; 6,449 | 201; 590 |
| After | 206; 523 | 197; 504 |

**Left.** Later changes still write more. After six, the grants have filled their quota, so each change also evicts 124, and the roster file records a removal with the whole statement (by reading).
Members that have followed share one grant statement, and were not measured.

**Tests.** `SetReconcilerTest.listsFewLargeItemsThatThePeerHas`, `StatementStreamTest`.

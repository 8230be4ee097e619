# Comparisons of statements filled a slow uplink

Found by a model that stalled all 29 members of a reduced `slow-uplink` workload for 40 s (simulated). 110 s later, each of the four members with
an uplink of 500 kbit/s still lacked 2,500 to 6,400 saved messages. The same four lacked messages on real processes.

**Cause.** Saved lengths are statements, and with many authors in two channels some change each second. Each change started a comparison on each link,
which listed all 22 statements on the live lane. That was 34 of a slow member's 62 kB/s, and delayed its requests and acknowledgements.

**Fix.** `StatementPacer` limits the comparisons that a peer's statuses start to three listed statements a second, after a burst of 256. That left 7 kB/s.
Private channels, and the comparisons that an operation waits for, are not limited.

**Cost.** In an open channel whose statements change that often, a statement such as a retention policy can wait up to 9 s on each link.

**Test.** `ProcessorShortageTest.comparisonsOfStatementsLeaveASlowUplinkFreeForTheBacklog`: the busiest member sends 23 kB/s, and 156 without the fix.

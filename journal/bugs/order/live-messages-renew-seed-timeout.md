# After an overload, no member of a busy channel became `caughtUp`

Found by a model in a reduced `slow-uplink` workload: complete members were not `caughtUp` for 39 s on real processes, and for 78 s in simulation.

**Cause.** Once all members have lost their claim, none has a seed, and each waits 15 s for one. A range from a peer that expects a backlog renewed
that timeout. Members in that state fetch live messages from each other as a backlog, so the timeout never ended while posts continued.

**Fix.** A range whose first timestamp is within 5 s of the own wall clock renews the timeout only if its sender is `behind`.

**Limit.** An author or reader whose clock is more than 5 s off still renews it. A wrong clock thus delays the claim, as before.

**Test.** `ProcessorShortageTest.membersWithoutASeedBecomeCaughtUpUnderLiveTraffic`.

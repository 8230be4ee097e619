# A shortage of CPU time lowered the uplink's estimate for minutes

Found by a model on real processes; see [stalls-as-congestion.md](../../decisions/stalls-as-congestion.md).

**Cause.** A stalled process delays all its connections at once, which is how `UplinkEstimator` recognizes a full uplink. The rate of that moment
became the capacity for 60 s, and a packet train's for 10 minutes. Packets that overflowed the socket's buffer counted as inbound loss.
Members then shed children and refused grafts long after the cores were free.

**Fix.** `StallMeter` records how late the transport's timers run. The recent stall is subtracted from the queue. After a stall of 50 ms, a capacity
expires in 3 s, the trains are repeated in 30 s, and inbound loss is ignored for 2 s.

**Cost.** A process that stalls and also has a full uplink detects the queue later, and sends trains up to 20 times as often.

**Test.** `ProcessorShortageTest` (simulated) stalls 21 members for 20 s. Without the fix, all three seeds still have a member with a capacity of
74 to 216 kB/s 8 s later, on an uplink of at least 1,250 kB/s.

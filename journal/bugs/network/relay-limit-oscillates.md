# A weak relay lost control of its modem's queue

Found by a model in simulated `morning-faults`, where two contacts of 7 and 14 Mbit/s are left.

**How it showed.** The round trip to both rose to 0.7 to 1.1 s for two minutes, while they often reported no queue. Punches, tests of mappings and joins all wait in that queue.

**Cause.** A relay counted forwarded packets as delivered when it sent them. Its capacity therefore followed its own limit, and the two swung between half and twice the link's rate every 4 s.
The capacity's fall from such a peak also passed for the proof of a foreign delay, so the relay added its own queue to every path's length, and no longer saw it.

**Fix.** `DepartureCounter` counts a packet once the queue's delay has passed. A relay's first fall of the capacity no longer proves a foreign delay, since a full queue drops packets that it still counts.

**Cost.** A relay recognizes another program's upload about 2 s later.

**Test.** `RelayQueueTest`: without the fix, the queue's p90 is 770 ms, against a limit of 150.

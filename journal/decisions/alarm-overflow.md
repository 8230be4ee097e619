# An alarm that only a real clock could break

On 100 one-core machines (c1ba19a), two phones stopped fetching for the last six minutes of the run. They kept their links and stored
pushes, but repaired no gap in any channel, and logged nothing. Thousands of simulated seeds had shown no such case.

The fault was device-wide and needed a starved process, which pointed to the one alarm that all downloads share. A feed that is claimed
in a link's first flight has no due time, so its delay is `Long.MAX_VALUE - now`. `Alarm` read the clock again and added the delay. If a
millisecond had passed between the two reads, the deadline overflowed, preceded every later one, and suppressed them all. In virtual
time the clock stands still within a task, so the sum was always exact.

The cause was found by reading, not from a trace. `AlarmTest` advances the clock between the two reads, and the deadline now saturates.

A simulator whose clock can advance within a task would find this kind of fault. It is not built.

# A process short of CPU time took its own stalls for network faults

Found by a model in `phases` on 500 machines (239 violations), and reduced to `simultaneous_restart.py` and `partial_core.py`.

**How it showed.** Ten restarts on 75% of a core needed 79 s and 6.2 s of CPU time each, against 2.3 s on a free core. Returns missed 60 s, and members stayed isolated.

**Cause.** Dials, attempts and waits for answers ran on the monotonic clock. A tick that was 2 s late counted as a suspension, which abandoned dials and restarted comparisons.
Timers ran before the socket was drained, and link targets ignored CPU time. Each false alarm added work, and so further stalls.

**Fix.** Those timers use the running time of `ProcessClock`, a suspension needs a gap in which the protocol did not run at all, and a CPU-limited process starts no optional work.
The [decision](../../decisions/cpu-limited-processes.md) has the options and figures.

**Cost.** A CPU-limited process keeps three links in a scope, and tries a second peer 3 s later. It does not notice a pause of 2 to 5 s. The slot of a joiner that dies stays reserved for 12 s instead of about 5.

**Tests.** `StarvedProcessTest`, `StalledDialerTest`, `ReusedReadBufferTest`.

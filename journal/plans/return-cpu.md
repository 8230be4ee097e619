# Plan: CPU time of a return

State and figures: [starved-returns.md](../decisions/starved-returns.md). Nothing is left as a patch.

Profile whole fleets, with stores of their real size. Both large costs of these changes were invisible in `measure_cpu.py`. For async-profiler in
every node process, set `_JAVA_OPTIONS` to its agent with `quiet` and `loop=20s`, since standard output carries the observations and nodes are killed.

## Next steps, largest first

1. **The device stream's replay** is still about a tenth of a shared-core fleet's CPU time. The merge decodes each record, and the delivery reads it again.
   A testbed whose stores came with their order would avoid the merge.
2. **Starved sources get small requests.** With six sources on one core, a phone sent 508 requests for 17,600 messages. The minimum size grows only while
   the receiver's own CPU time is short.
3. **The daily pass** costs 6 µs a record, with one read for each. `RecordReader.loadBody` has the read-ahead that it lacks.
4. **`BacklogEvidence.writeState`** encodes all positions in each of a backlog's first 15 s, because the witnesses' tick counts share the value: 1% of a return.
5. **Collections** take three times as long as in 0.1.0. Two full ones fall into a return, and two young ones of 27 ms into the start.
6. **RSS**: not started.

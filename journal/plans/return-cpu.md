# Plan: CPU time of a return

State and figures: [starved-returns.md](../decisions/starved-returns.md) and [post-cost.md](../decisions/post-cost.md). Nothing is left as a patch.

Profile whole fleets, with stores of their real size. Both large costs of these changes were invisible in `measure_cpu.py`. For async-profiler in
every node process, set `_JAVA_OPTIONS` to its agent with `quiet` and `loop=20s`, since standard output carries the observations and nodes are killed.

## Next steps, largest first

1. **Running nodes** take about 3 ms for each live message on a busy core, and returns get only the rest: see [starved-fleets.md](../decisions/starved-fleets.md).
   The device stream's replay now reads each message once. Its merge still decodes each record, which a testbed whose stores came with their order would avoid.
2. **Starved sources** now get requests of up to 1 s of their rate ([feed-cpu.md](../decisions/feed-cpu.md)). That is simulated only. With six real sources on one core,
   a phone had sent 508 requests for 17,600 messages; measure that again.
3. **Larger batches of ranges.** Verifying and appending every 50 ms saved 3% of a return in an experiment ([bulk-path-cpu.md](../decisions/bulk-path-cpu.md)). First `RequestPipeline` must stop
   counting an answered request as in flight, and the end of a backlog and pushes must not wait. Collections are 5%; the two copies of the payloads are a quarter of the allocation.
4. **RSS** and the other targets: see [data-path-cpu.md](data-path-cpu.md).

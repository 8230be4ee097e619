# Plan: the run on 1,000 machines

[The second run on 100 machines](../measurements/hundred-machines.md) had no loss, wrong answer or collapse, so the condition for this run is met.
The earlier [procedure](../measurements/fleet-scale.md) took 32 minutes and 517 core-hours. Its file is `phases` with 20,000 devices, seed 63.

1. Simulate that file first. The sharded directories and the root monitor have only been simulated at this size with another workload, and
   [60,000 devices](../../docs/performance.md#60000-simulated-devices) had isolations from their cold start. 2,000 devices take about 15 minutes on two cores.
2. Copy `bin/`, `lib/`, the workload and the hosts file. With `BALTIC_JAVA_OPTS="-Xmx768m -XX:TieredStopAtLevel=1"`, each machine runs
   `fleet run FILE --hosts HOSTS --shard N --data D --record R --out O --mtu 60000 --trace`, first with `--prepare-only` (under a minute) and then with `--start-at`.
   The record must be outside the disk that loses power. The trace is written after the run, and has 6 to 42 MB for each machine; leave it there, and fetch single ones.
3. Cut the power of 5% of the machines at t = 484 s, and repeat their command 20 s later.
4. Collect each output directory without `fleet-workload` and the trace as one archive, and the workload once. Merge them before the machines are released.

To watch: `replicas_accepted` and `archives_served` should stay near 0. Every member redials each silent contact, which was 193,000 dials with 6 of them.
The readers of the device stream replay their whole history during the first minutes, which a longer `--warm-up-s` would absorb.

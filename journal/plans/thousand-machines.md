# Plan: the run on 1,000 machines

It is still owed: only 500 machines were available. [Those runs](../measurements/where-the-time-goes.md) predict several hundred late returns, until a return needs less CPU time.
The file is `phases` with 20,000 devices, seed 63. Allow 30 minutes and 520 core-hours.

1. Simulate that file first: 55 minutes on four cores, with a heap limit of 40 GB.
2. Copy `bin/`, `lib/`, the workload and the hosts file. With `BALTIC_JAVA_OPTS="-Xmx768m -XX:TieredStopAtLevel=1"`, each machine runs
   `fleet run FILE --hosts HOSTS --shard N --data D --record R --out O --mtu 60000 --trace`, first with `--prepare-only` and then with `--start-at`, beside `sample_machine.py`.
   The record and the samples must be outside the disk that loses power.
3. Cut the power of 5% of the machines at t = 484 s, and repeat both commands 20 s later.
4. Collect each output directory and its samples without `fleet-workload`, the trace and the record: at most 60 KB, compressed. Merge them before the machines are released, and fetch single traces.

## What should shorten the tail

- The fixed 4 to 5 s of CPU time that a starved process needs before it is caught up.
- Every member redials a dead configured contact, which then receives 0.3 packets a second for each.
- Starved authors recruit replicas of large channels (about 235 in each run), although their own stall delays the acknowledgements.

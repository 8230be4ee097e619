# Plan: the run on 1,000 machines

It is still owed: each of three requests got only 500 machines. [The run on those](../measurements/full-size-after-0.2.0.md) predicts about a hundred violations, on the slowest machines.
The file is `phases` with 20,000 devices, seed 63. Allow 30 minutes and 520 core-hours.

1. Copy `bin/`, `lib/`, the workload and the hosts file. With `BALTIC_JAVA_OPTS="-Xmx768m -XX:TieredStopAtLevel=1"`, each machine runs
   `fleet run FILE --hosts HOSTS --shard N --data D --record R --out O --mtu 60000 --trace`, first with `--prepare-only` and then with `--start-at`, beside `sample_machine.py`.
   The record and the samples must be outside the disk that loses power.
2. Cut the power of 5% of the machines at t = 484 s, and repeat both commands 20 s later.
3. Collect each output directory and its samples without `fleet-workload`, the trace and the record: about 60 KB, compressed. Merge them before the machines are released, and fetch single traces.

## What should shorten the tail

- A cheaper live message. Running nodes and their packets fill the slowest machines.
- Leases that also end on wall time, for the half-open links of starved processes.
- Fewer dials: the run had 4.5 million, and every member redials a dead contact.

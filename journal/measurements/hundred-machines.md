# Store 5 on 100 one-core machines

## The question

Do the gains that one host shows hold on separate one-core machines, with real power losses and without CPU priorities? One host cannot tell.
Its emulated machines share caches and have no tunnel, its kills drop no unsynced write, and a channel has 80 running devices instead of 2,000.
The write-ahead log in particular has never met a real power loss in a fleet. 100 machines are the smallest size with earlier figures to compare:
`phases`, 2,000 devices, seed 303, `--mtu 60000` ([the procedure](fleet-scale.md)).

## Rehearsal, at bc3228e1

| Run | Excess p50 / p99, s | Violations |
| --- | --- | --- |
| The same file, simulated; whole run, with its partition | 1.3 / 43.0 | None |
| `shared_core_fleet.py`, seed 11, four cores of a busy host, 21 returns | 8.5 / 20.9 | None |

# Does the simulator agree with real processes?

## Problem

Most figures at 20,000 devices and above are simulated, and the network model was written from the transport's source
and the research notes, before any real run existed. It had to agree within 25% on a 200-device `steady` run.

## Result

`baltic workload generate steady --devices 200 --seed 1` (600 s, 24 returns, 471,000 deliveries), commit 16ba728 on both
sides. The real run had one process per online device on two 8-core machines that were 27 to 34% busy, with about 2 ms
more round trip between them. One run each; the simulator's defaults were not adjusted.

| Measure | Real p50 | Simulated | Real p99 | Simulated |
| --- | --- | --- | --- | --- |
| `catch_up_s` | 7.77 | 7.47 (-4%) | 8.32 | 8.45 (+2%) |
| `catch_up_excess_s` | 1.52 | 1.61 (+6%) | 2.45 | 2.01 (-18%) |
| `live_delivery_ms` | 93 | 91 (-3%) | 167 | 146 (-12%) |
| `save_ms` | 100 | 93 (-8%) | 179 | 152 (-15%) |
| `isolation_s` | 0.98 | 0.98 (0%) | 1.51 | 1.12 (-26%) |

Payload copies were 1.030 and 1.033, and live IP bytes per payload byte 1.81 and 1.86.

## Where it differs

The tails are too good. With 24 returns, p99 is the slowest one. Real process start ranged from 0.41 s (p50) to 0.87 s,
where the simulator has a constant 0.5 s; that difference of 0.37 s is nearly the whole gap in `isolation_s`, the one
figure outside 25%, and in the excess. The part after the first message agrees at the median (0.52 and 0.55 s), and the
simulator is the slower one at p99 (0.79 and 1.05 s).

I left the start time constant. Drawing it from the measured distribution would fit this run, but it belongs to those
machines, and a constant keeps the protocol's own share of a tail visible.

The agreement holds only while CPU is plentiful. An earlier real run of the same size, on a machine with a load average
of 50 and without class-data sharing, had a median start of 1.48 s and a median excess of 3.64 s. The simulator has no
model of that.

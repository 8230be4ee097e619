# Speed after 0.2.0, against both releases

A return's CPU time is 19% to 20% below 0.2.0's on each seed, and 1.3 times 0.1.0's. The target was half of 0.2.0's. `steady` shows no measurable gain,
and **one of its runs had 185 violations, 12 of them `gap`**, while the host withheld its CPUs. [The performance page](../../docs/performance.md) has the medians.

## Method

Each set ran on its own otherwise idle 32-core virtual machine (AMD EPYC, ext4), whose host has other tenants. The builds alternated three times, the release first,
with a new seed in each round. `baltic --version` had created the class archives. No run was repeated or left out. Each cell lists the three rounds in order.

| Set | Builds | Seeds | Steps of a run |
| --- | --- | --- | --- |
| 1 | 0.1.0 (`1ca26f4`), `5282c3e4` | 73411 to 73413 | `shared/tools/measure_cpu.py --seed S` |
| 2 | 0.2.0 (`3c98c371`), `aa49594b` | 73421 to 73423 | `workload generate steady --devices 900 --duration-s 110 --seed S` and `fleet run --warm-up-s 40`; `measure_cpu.py`; `bench catch-up --runs 3` and `bench api --posts 2000 --payload-bytes 1024` on eight cores; `scripts/benchmarks/measure_disk_writes.py --seconds 15` |

`5282c3e4` was an integration branch that preceded `aa49594b`. Each build ran its own testbed and checker, and both generated identical `steady` files.
The host measured how long the virtual CPUs waited for it, summed over the CPUs and over all steps of a run: at most 0.12 s in set 1, and up to 3,019 s in set 2.

## `steady`, set 2

| | 0.2.0 | `aa49594b` |
| --- | --- | --- |
| Wait for the host's CPUs, s | 562, 64, 84 | 416, **3,019**, 3 |
| Violations | 0, 0, 0 | 0, **185**, 0 |
| Finished returns | 20, 24, 19 | 20, 4, 19 |
| Unfinished returns | 2, 2, 1 | 2, **22**, 1 |
| Excess p50, s | 1.68, 1.34, 1.43 | 1.49, 83.9, 1.30 |
| Excess p99, s | 21.5, 4.19, 4.55 | 3.91, 95.3, 1.85 |
| `recent_ready_s`, p50 | 1.24, 0.93, 0.98 | 1.04, 28.0, 0.89 |
| `recent_ready_s`, p99 | 24.0, 2.56, 3.35 | 2.92, 102, 1.29 |
| Live p50, ms | 218, 152, 157 | 176, 22,020, 153 |
| Live p99, ms | 23,200, 408, 578 | 885, 76,022, 373 |
| Save p50, ms | 112, 88, 86 | 98, 8,454, 74 |
| Save p99, ms | 15,663, 268, 430 | 811, 79,692, 200 |
| Live IP bytes per payload byte | 3.63, 1.63, 1.62 | 1.69, 4.80, 1.59 |
| The nodes' CPU time, s | 2,834, 1,893, 2,132 | 2,191, 3,195, 1,731 |

Sorted by the wait, the six runs' CPU times are nearly sorted too, so no pair compares the builds. The only undisturbed run is the third of `aa49594b`.
It equals 0.2.0's earlier runs on a quiet host, below.

### The run with violations

Seed 73422 on `aa49594b` exited with 1: 101 `lost`, 45 `incomplete_after_60_s`, 23 `isolated_over_30_s`, **12 `gap`** and 4 `half_done`. It had no `order`, `duplicate`,
`corrupt` or `false_caught_up`. A wait of 3,019 s equals about half of the 32 cores for the fleet's 199 s. That can explain lateness, but **a slow machine must not cause a `gap`**.

The script printed only the counts, and the machine's files were gone afterwards, so the report's `examples` are unknown, and the run has not been reproduced.
The checker counts as `gap` a skipped sequence number or offset, and also a message that a channel's stream has delivered and the device stream has not by the run's end
(`DeviceStreamChecker.checkCompleteness`). A starved reader might cause the latter; that is a guess. No run of 0.2.0 waited as long, so whether it has the same fault is unknown.

## CPU time and memory

A return's figure is the median of a run's six phones. No run has a violation.

| | Set 1: 0.1.0 | `5282c3e4` | Set 2: 0.2.0 | `aa49594b` |
| --- | --- | --- | --- | --- |
| A return's first 12 s, s | 3.00, 3.01, 3.00 | 3.89, 4.03, 3.85 | 5.74, 4.63, 4.79 | 4.66, 3.75, 3.83 |
| The range of all 18 returns, s | 2.91–3.18 | 3.68–4.13 | 4.50–6.27 | 3.58–4.91 |
| A serving laptop, ms a second | 80, 80, 79 | 100, 100, 100 | 142, 111, 119 | 124, 109, 101 |
| A live message on a phone, ms | 1.44, 1.50, 1.30 | 1.63, 1.76, 1.77 | 2.27, 1.77, 1.76 | 1.89, 1.80, 1.59 |
| On a laptop, ms | 2.68, 2.82, 2.36 | 3.32, 3.40, 3.30 | 4.28, 3.31, 3.46 | 4.02, 3.50, 3.35 |
| An idle second on a phone, ms | 4.4, 4.2, 4.2 | 5.1, 4.8, 4.8 | 7.7, 5.7, 6.6 | 5.7, 4.9, 5.6 |
| On a laptop, ms | 6.2, 6.8, 5.9 | 7.7, 7.5, 7.6 | 10.6, 7.6, 9.2 | 8.5, 8.5, 7.4 |
| A phone's peak RSS, MiB | 96, 96, 96 | 127, 128, 127 | 133, 133, 133 | 128, 127, 128 |

## Guards, set 2

A figure of `bench catch-up` is the median of three receivers.

| | 0.2.0 | `aa49594b` |
| --- | --- | --- |
| Loopback catch-up, s | 1.73, 1.22, 1.36 | 1.11, 1.23, 1.12 |
| The range of all nine receivers, s | 1.14–1.94 | 1.07–1.48 |
| The receiver's CPU time, s | 2.98, 2.18, 2.37 | 1.87, 1.91, 1.95 |
| Its peak RSS, MiB | 115, 119, 115 | 115, 113, 111 |
| Saved posts a second, library | 2,019, 2,551, 2,723 | 3,425, 2,267, 2,200 |
| HTTP | 1,906, 786, 1,657 | 1,881, 1,479, 1,302 |
| Commands | 2,203, 2,192, 2,614 | 2,973, 2,196, 2,518 |
| Thousand reads a second, library | 304, 353, 333 | 432, 392, 376 |
| HTTP | 150, 195, 214 | 229, 197, 226 |
| Commands | 125, 134, 135 | 157, 108, 111 |
| Disk bytes for each payload byte, on a phone that follows | 4.4, 5.3, 5.2 | 4.8, 5.3, 4.8 |
| On one that also posts and reads | 10.1, 10.0, 8.5 | 11.0, 10.8, 10.3 |

Two medians are worse than 0.2.0's whole range: reads through the commands, and the disk writes of a phone that posts and reads.

## Not measured

- A phone with 50 idle channels. `check_idle_costs.py channels` started beside `measure_cpu.py` in set 2, and failed in all six runs at the `nft` command that sets up a router.
- `steady` on 0.1.0, for lack of time, and the return of 0.25 MB.
- The commits after `aa49594b`, some of which change the catch-up.

## Replaced figures

These are from [the sets of 0.2.0's release](release-figures.md). `steady` is seed 52807.

| Each run | 0.2.0 (`8fbe45a7`) | `4dfb187f` | 0.1.0 | Target |
| --- | --- | --- | --- | --- |
| **`catch_up_excess_s`, p50** | **1.36, 1.33, 1.29** | 1.51, 1.33, 1.36 | 1.29, 1.33, 1.33 | 1.1 |
| **p99** | **1.88, 1.86, 1.79** | 2.96, 2.55, 1.82 | 1.49, 1.44, 1.51 | 1.4 |
| `recent_ready_s`, p50 | 0.96, 0.93, 0.93 | 1.07, 0.92, 0.92 | | |
| p99 | 1.38, 1.58, 1.39 | 1.61, 1.66, 1.38 | | |
| `live_delivery_ms`, p50 | 147, 146, 150 | 120, 118, 124 | 125, 124, 122 | 250 with batches |
| p99 | 369, 365, 369 | 226, 223, 222 | 206, 196, 197 | 500 with batches |
| `save_ms`, p99 | 198, 173, 174 | 211, 210, 206 | 157, 162, 181 | 180 |
| Live IP bytes per payload byte | 1.62, 1.62, 1.62 | 1.68, 1.64, 1.68 | | 1.5 |
| The nodes' CPU time, s | 1,797, 1,752, 1,735 | 2,178, 2,016, 2,010 | | |

No run of 0.2.0 or `4dfb187f` has a violation, and each has one unfinished return. Those counts were not recorded for 0.1.0.

| Measure | 0.2.0 (`f09fb57d`) | `4dfb187f` | 0.1.0 | Target |
| --- | --- | --- | --- | --- |
| CPU time of a return's first 12 s, s | 5.3 (5.3–5.5) | 5.9 (5.8–6.4) | 3.5 (3.3–3.7) | Half of `4dfb187f`'s |
| Of a live message on a phone, ms | 1.89 (1.75–2.04) | 2.25 (2.21–2.42) | 1.67 (1.54–1.82) | Half |
| On a laptop, ms | 3.71 (3.46–4.00) | 3.76 (3.73–4.06) | 3.24 (2.95–3.50) | Half |
| Of an idle second on a phone, 2 to 8 s after the last post, ms | 6.5 (6.5–6.7) | 5.2 (4.7–5.8) | 5.0 (4.6–5.2) | A quarter |
| A phone's peak RSS, MiB | 133 | 133 | 96 | 100 |
| Bytes at the block device for each payload byte, on a phone that only follows (`a59a9495`) | 5.4 (5.1–5.6) | 20.6 (20.3–20.9) | | 6 |
| On one that also posts and reads its device stream (`a59a9495`) | 9.0 (8.7–10.5) | 43.7 (42.4–44.4) | | 6 |

Loopback catch-up took 1.27 s (1.11–1.61) on `f09fb57d`, and 1.29 s (1.10–1.46) on `4dfb187f`. With 1 KiB, the library, HTTP and the commands of `a59a9495`
read 339,000, 198,000 and 164,000 messages a second, and saved 2,639, 1,725 and 2,309 posts.

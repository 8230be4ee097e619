# The figures of release 0.2.0

[The performance page](../../docs/performance.md) has the results. This entry has their order, their faults, and the figures that they replaced.

## The runs

Each set ran on its own idle 32-core virtual machine, as three rounds that began with `4dfb187f`. Fixes landed between the sets, so no set is of the release's last commit.

| Set | Commit | Content |
| --- | --- | --- |
| 1 | `39b34fda` | Post rates |
| 2 | `f09fb57d` | `shared/tools/measure_cpu.py` (seeds 4401 to 4403), `bench api`, `bench catch-up`, disk writes, and `shared/peers` |
| 3 | `2d46bfc4` | `morning`, from `shared/tools/generate_tail_workload.py`, with `--warm-up-s 30` |
| 4 | `8fbe45a7` | `steady`; all three builds generate the same file |
| 5 | `a59a9495` | `bench api` with 100 B and 1 KiB, disk writes and post rates, after [the work on posts](../decisions/post-cost.md) |

- In set 2, `measure_cpu.py` ran for 0.1.0 on the other 16 cores during each run of the other two builds, so it has six runs. Scuttlebutt and Hypercore had one source process and three receivers each.
- The disk writes of `4dfb187f`, and 0.1.0's rows of 100 B, are of set 2 and stand beside figures of set 5. `4dfb187f` saved 2,304 posts of 1 KiB a second in set 2 and 2,922 in set 5, so rates compare badly across sets.
- In set 5, two of the three runs of `a59a9495` waited 43 and 98 s for the host's CPUs, and the other four at most 5 s. The run with 98 s did not sustain 1,000 posts a second in 50 channels.
- In set 4, the script that printed the reports failed on a field that 0.1.0 lacks, which lost that release's violations, unfinished returns and CPU time.
- `morning` with 600 devices (`f09fb57d`, seed 4410, 120 s) kept the cores 83% to 95% busy for 90 s. Of 180 returns, 22 had finished at its end, and it had 84 `lost` and 88 `incomplete_after_60_s`. No size between 300 and 600 was tried.

Not measured: `bench aged-store`, `shared/cases/shared_core_fleet.py`, GossipSub, more than one seed of `steady`, and 0.1.0's post rates, disk writes and `morning`.

## What the repetition changed

| Measure | Sets 1 and 2 | Set 5 |
| --- | --- | --- |
| Saved posts of 1 KiB through the library, against `4dfb187f` | 2,503 against 2,304 | 2,639 against 2,922 |
| Through the commands | 2,321 against 2,611 | 2,309 against 2,895 |
| Disk bytes for each payload byte: passive; posting and reading | 6.0; 11.4 | 5.4; 9.0 |
| Sustained posts a second in 1, 50 and 500 channels | 4,000; 1,000; 200 | The same |

The gain in saved posts that a busy machine had shown did not appear here. In set 1, 50 channels saved 1,580 to 1,750 posts a second of 3,000 offered.

## Replaced figures

Figures without a commit are of `278c67cf`.

| On a busy machine | Then | 0.1.0 | Target |
| --- | --- | --- | --- |
| `bench catch-up --messages 115200 --authors 1200` on four cores; warm | 1.87; 1.13 s | 1.64; 1.45 | |
| That against Scuttlebutt; warm, against NATS | 11 times faster; 1.19 times slower | | 16; 1.1 |
| Saved 1 KB posts a second, six nodes on two cores | 4,200–5,000 | 4,100–4,800 | 10,000 |

On an idle machine with 32 cores, `4d8bb854` takes 1.28 s for that `bench catch-up`. In `bench api`, with 1 KiB, its library, HTTP API and command line read
147,000, 81,000 and 83,000 messages a second, and save 2,434, 1,336 and 1,509 posts (medians of three runs).

| Load | Result | Target |
| --- | --- | --- |
| `measure_post_rate.py --channels 50 --duration-s 10 --rate 300 500 700 1000 1400 2000 2000 300 300`, four cores, `bc3228e1` | 700 posts a second are sustained. At 1,400 and 2,000, 980 and 960 are saved. Live p99 is below 1 s within 5 s afterwards. | 90% of the peak; 10 s |

### A return, on real processes

`steady` with 900 devices, each online one in its own process, behind emulated firewalls and links, on an idle machine with 32 cores.
The builds alternate, three times. With 16 to 21 returns in a run, p99 is the slowest one.

```sh
bin/baltic workload generate steady --devices 900 --duration-s 110 --seed 90417 -o workload.gz
bin/baltic fleet run workload.gz --warm-up-s 40 --out results
```

| Each run of seed 90417 | `fdb06b50` | `4dfb187f` | Target |
| --- | --- | --- | --- |
| **`catch_up_excess_s`, p50** | **1.42, 1.40, 1.30** | 3.06, 1.48, 1.34 | 1.1 |
| **p99** | **2.99, 1.87, 1.58** | 15.5, 2.51, 1.84 | 1.4 |
| `recent_ready_s`, p50 / p99, medians | 1.00 / 1.22 | 1.00 / 1.50 | |
| `live_delivery_ms`, p50 | 154, 146, 144 | 165, 125, 127 | 250 with batches |
| p99 | 449, 387, 365 | 5,767, 272, 238 | 500 with batches |
| `save_ms`, p99 | 322, 254, 184 | 6,193, 239, 185 | 180 |
| Live IP bytes per payload byte, median | 1.66 | 1.69 | 1.5 |
| CPU time of the whole run, s | 1,948, 1,863, 1,733 | 2,635, 2,137, 2,017 | |

No run has a violation, and each has three unfinished returns. The host's contention fell from run to run, and `4dfb187f` ran first, so only the last pair compares well.
On seed 77031, `bc3228e1` has a p99 of 2.19, 2.04 and 2.23 s, against 3.21, 3.05 and 2.79 s.

### The CPU time of a return

A phone with 180,000 stored messages returns to 36,000 more; `7ff1fd80`, on a busy machine.

| Measure | Now | `4dfb187f` | Target |
| --- | --- | --- | --- |
| CPU time of the first 12 s, three runs | 5.3, 4.8, 4.7 s | 6.4, 7.1, 6.9 s | Half |
| RSS | 136–138 MiB | 133 | 100 |

### Live messages and posts

`22e68fc9` beside `4dfb187f`, on two cores of a busy 32-core machine, so only the figures within a row compare. The CPU times are of one run of five laptops
and three phones at 12 messages of 1 KiB a second, with both builds at once. They include the testbed's client and emulated link.

| Measure | Now | `4dfb187f` | Target |
| --- | --- | --- | --- |
| CPU time of a live message on a phone; on a laptop, ms | 2.42; 4.27 | 2.82; 4.55 | Half |
| CPU time of an idle second on a phone; on a laptop, ms | 4.1; 5.1 | 4.3; 5.4 | A quarter |
| Saved posts a second through the library, 1 KiB, three runs | 1,652, 1,565, 1,606 | 2,067, 1,441, 1,990 | Twice |
| Through HTTP | 617, 592, 603 | 513, 434, 511 | |
| Through the command line | 2,317, 2,081, 2,153 | 1,855, 1,813, 2,290 | |
| 100 B, one run: library; HTTP; command line | 2,536; 762; 3,025 | 2,390; 635; 4,895 | |
| 60 KB, one run | 277; 193; 124 | 256; 184; 126 | |

The post rates are from `baltic bench api --messages 200 --authors 5 --posts 2000 --payload-bytes N`, with 400 posts of 60 KB.

In `sudo scripts/benchmarks/measure_disk_writes.py --seconds 15`, at 120 messages a second, a phone that only follows writes 6.0 bytes at its block device for each
payload byte. One that also posts and reads its device stream writes 12.4 (both on `62dd1649`). The target is 6.

### Mass returns and scarce relays

Simulated, one run for each seed, with `baltic workload generate NAME --devices N --seed S` and `baltic simulate`, on `0a05764b` or shortly before it.
The slowest returns have no UDP, or a symmetric NAT with room for one punch in 30 s. On seed 102, 33 Mbit/s of public uplink remain for the whole fleet.

| Workload | Seed | Excess p50 / p90 / p99, s | Overhead p50 / p90, s | Live p99, s | Violations | Target for the excess |
| --- | --- | --- | --- | --- | --- | --- |
| `morning`, 600 devices | 101 | 8.2 / 32 / 77 | 7.2 / 29 | 3.1 | **7** | p50 5, p90 20 |
| | 102 | 11 / 26 / 104 | 7.1 / 33 | 7.4 | **7** | |
| | 141, on `59a98e2d` | 6.4 / 25 / 57 | 4.6 / 21 | 0.85 | **2** | |
| `morning-faults`, 600 | 101 | 6.8 / 28 / 66 | 5.7 / 22 | 3.8 | **4** | |
| `morning-satellite`, 600 | 101 | 16 / 34 / 59 | 11 / 31 | 2.1 | **3** | |
| `scarce-relays`, 1,400, `--duration-s 200` | 121 | 2.5 / 8.5 / 19 | 1.3 / 7.8 | 0.6 | 0 | p90 8, p99 30 |

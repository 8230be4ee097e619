# 2,000 nodes on one machine

## Problem

Packed nodes (`--nodes-per-process 600`) had reached 2,067 online only with 6 posts/s and no returns. All runs here are
`steady` with 6,300 devices, so over 2,050 nodes online, 64 posts/s and 1.3 returns/s, on an otherwise idle 32-core virtual
machine. That is about 25,000 deliveries and as many appends per second. A packed return has no JVM start.

## Two bottlenecks

| Commit, seed, duration | Stores | Excess p50 / p99, s | Live p50 / p99, ms | Machine | Violations |
| --- | --- | --- | --- | --- | --- |
| b3f009f, 71, 70 s | Disk | 6.5 / 10.6 | 4,555 / 7,111 | No idle time, 22% I/O wait | 0 |
| 9fa8b40, 72, 120 s | Disk | 5.4 / 9.1 | 3,588 / 6,128 | No idle time, 19% I/O wait | 0 |
| The same with every fourth post | Disk | 1.04 / 1.61 | 155 / 251 | About 50% busy | 0 |
| b3f009f, 71, 70 s | tmpfs | | 5,341 / 15,991 | 84% busy; its virtual CPUs waited 493 s for the host | **6 `lost`, 6 `incomplete_after_60_s`, 3 `half_done`** |

All nodes sync to one virtual disk, where 2,000 devices would have one each. I expected tmpfs to remove the bottleneck, and
it exposed the next: the CPU. The first `lost` of that run was a return that was still fetching at the end; I read no others.

A profile of one process with 333 nodes had 9% in G1's concurrent refinement, 14% in context switches and wake-ups, and 11%
in signatures and hashes. So a packed process now scans its cards only in the pauses, with 8 threads instead of 4, and has an
event loop for 60 nodes instead of 25. I did not measure these apart. On tmpfs, 90 s, seeds 73, 74 and 75, alternately:

| | Before, 31d5cbe | After, f2931fe |
| --- | --- | --- |
| The machine's CPU time, s | 3,771, 3,589, 3,634 | 3,252, 3,254, 3,247 |
| Busy after `t` = 0 | 82%, 85%, 84% | 68%, 72%, 73% |
| Excess p99, s | 17.2, 2.26, 4.60 | 1.98, 1.48, 1.55 |
| Live p99, ms | 1,655, 424, 659 | 293, 251, 281 |
| Violations | 0 | 0 |

The first run before the change also waited 244 s for the host's CPUs, and no other more than 49 s.

# What the fixes since c5910364 cost together

Real processes, on a machine with 32 cores that ran nothing else. The commits alternated, three runs each. Each `bug-*` file has the cost of its own fix.
Later fixes are timed only where a commit is named.

`baltic bench catch-up --messages 115200 --authors 1200` and `baltic bench api`, after one warm-up:

| Median and range | c5910364 | 4d8bb854 |
| --- | --- | --- |
| Catch-up, s | 1.27 (1.27–1.29) | 1.28 (1.19–1.31) |
| Its CPU time, s | 2.34 (2.32–2.40) | 2.19 (2.14–2.32) |
| Its peak RSS, MiB | 107 (106–109) | 109 (108–111) |
| Saved posts a second, library | 2,666 (2,286–2,729) | 2,434 (2,171–2,593) |
| Saved posts a second, HTTP | 1,700 (1,602–1,744) | 1,336 (1,289–1,497) |
| Saved posts a second, command line | 1,477 (1,406–1,620) | 1,509 (1,379–1,584) |
| Time to `saved`, library, p50, ms | 3.2 (3.2–3.3) | 4.2 (4.1–4.5) |
| Thousands of reads a second, library | 229 (193–230) | 147 (141–161) |
| Thousands of reads a second, HTTP | 154 (139–159) | 81 (79–84) |

Reads have lost a third to a half of their rate; that was not profiled. An earlier comparison, with 1bf08072, gave 1.20 against 1.31 s for the catch-up.

A repetition with 52c748df gave these medians, with those of c5910364 in parentheses: catch-up 1.27 s (1.20); saved posts a second 2,532 (2,633) in the library,
1,254 (1,443) by HTTP and 1,312 (1,598) on the command line; thousands of reads a second 168 (193) in the library and 89 (139) by HTTP.

## `steady` with 900 devices

No run had a violation. The host was contended during seeds 450 and 451 of the comparison with e525fec2: the machine waited 100 to 290 s for processors,
and otherwise 4 to 29 s. In seed 451, e525fec2 also used half as much CPU time again as in its other runs, and sent
3.1 bytes for each live payload byte. That resembles [stalls taken for congestion](../decisions/stalls-as-congestion.md), but was not traced, and a regression is not excluded.

| p50 / p99 | Seed 450 | Seed 451 | Seed 452 |
| --- | --- | --- | --- |
| Excess, s: c5910364 | 1.48 / 2.33 | 1.53 / 3.41 | 1.22 / 1.65 |
| e525fec2 | 1.83 / 4.36 | 2.29 / 5.15 | 1.34 / 1.60 |
| Live delivery, ms: c5910364 | 119 / 494 | 134 / 1,044 | 120 / 216 |
| e525fec2 | 122 / 1,044 | 153 / 4,751 | 120 / 245 |
| CPU time of the whole run, s: c5910364 | 1,933 | 2,035 | 1,832 |
| e525fec2 | 2,106 | 3,246 | 2,255 |

The comparison with 565fdc58, which lacks the last fixes, was not contended. [Performance](../../docs/performance.md) has it: 15% more CPU time in the median.

A repetition with 9fc9f0a7 met a contended host too. That commit had no violation, and seed 451 did not repeat its slow delivery. Its runs on seeds 451 and 452
waited more than those of c5910364, so the cost of the fixes cannot be separated from the contention. Under the heaviest contention, c5910364 had 8 returns over 60 s.

| 9fc9f0a7; in parentheses c5910364 | Seed 450 | Seed 451 | Seed 452 |
| --- | --- | --- | --- |
| Wait for processors, s | 50 (753) | 22 (3) | 88 (2) |
| Excess p50 / p99, s | 1.45 / 1.75 (44.3 / 58.8) | 1.43 / 1.52 (1.20 / 1.34) | 1.66 / 3.53 (1.24 / 1.39) |
| Live delivery p50 / p99, ms | 121 / 733 (3,310 / 22,938) | 134 / 317 (123 / 301) | 132 / 557 (117 / 221) |
| CPU time of the whole run, s | 2,277 (3,280) | 2,471 (1,869) | 2,773 (1,878) |

# What the fixes since c5910364 cost together

`baltic bench catch-up --messages 115200 --authors 1200` on real processes, on an idle machine with 32 cores. The commits alternated, three
runs each after one warm-up. Each `bug-*` file has the cost of its own fix.

| Median and range | c5910364 | 1bf08072 |
| --- | --- | --- |
| Catch-up, s | 1.20 (1.07–1.29) | 1.31 (1.25–1.32) |
| Its CPU time, s | 2.20 (2.07–2.24) | 2.38 (2.18–2.40) |
| Start, s | 0.16 (0.16–0.19) | 0.21 (0.20–0.21) |
| Peak RSS, MiB | 108 (106–108) | 111 (111–115) |

Saved posts a second and the real `steady` workload have not been compared yet.

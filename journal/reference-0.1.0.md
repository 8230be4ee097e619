# The reference runs of release 0.1.0

Release 0.2 rewrites the protocol, the store and the transport at once, so a regression has no single commit to blame.
These runs fix what it is compared with. All are simulated, on commit `1ca26f4` with that commit's checker, one run each.

```sh
./baltic workload generate NAME --devices 2000 -o FILE && ./baltic simulate FILE --out DIR
./baltic experiment random-faults --count 2000
```

| Workload | Excess p50 / p99, s | Unfinished | Healthy live p50 / p99, ms | Save p50 / p99, ms | Longest isolation, s | Copies | Live IP bytes per payload byte | Exemptions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `steady` | 1.57 / 1.73 | 2 of 248 | 133 / 194 | 79 / 137 | 1.1 | 1.008 | 1.59 | 0 |
| `churn30` | 1.53 / 2.02 | 1 of 426 | 136 / 651 | 79 / 210 | 1.7 | 1.014 | 1.66 | 0 |
| `overnight` | 1.61 / 3.34 | 5 of 306 | 130 / 190 | 70 / 136 | 1.1 | 1.007 | 1.65 | 0 |
| `hubs` | 1.57 / 1.79 | 2 of 248 | 132 / 189 | 69 / 131 | 1.2 | 1.008 | 1.59 | 5 pauses |
| `faults` | 1.53 / 51.1 | 5 of 678 | 132 / 36,176 | 70 / 19,268 | 6.0 | 0.99 | 1.66 | 354 without a route, 34 pauses, 9 without a holder |
| `field`, reduced | 1.79 / 40.9 | 15 of 301 | 122 / 938 | 67 / 2,056 | 3.3 | 1.026 | 1.80 | 120 for the downlink |

No run has a violation. `faults` has 67 `premature_caught_up` warnings. Seeds 1 to 2,000 pass; 314313 and 321660 fail to
converge.

`field` is the file of the generator of `cba485c`, with `suspend` replaced by `silent`. Release 0.1.0 ignores `queue_ms`,
`nat_mapping_limit` and `udp_blocked`, so its network is easier: 100 ms queues, no policer and UDP everywhere. Its excess
p90 is 6.8 s, and its `catch_up_s` is 6.8 / 247 s. It does not compress, so these figures also stand for `--text`.

The first run of the full `field`, on `aa3e3f0` and before any tuning on it, was worse: excess 2.05 / 100 s (p90 10.7 s), 24
unfinished, 11 `incomplete_after_60_s` and 8 `lost`. The listed cases are six phones: three without UDP, two more with 2% loss at
under 3 Mbit/s, and one with eight hours of backlog behind a policer and a symmetric NAT.

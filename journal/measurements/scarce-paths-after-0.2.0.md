# Mass returns and scarce relays, on one build

Simulated on `aa49594b`, which has [the rules for punches](../decisions/last-punch.md) and [for relays](../decisions/relay-uplinks.md), on seeds that nobody had traced. One run each.
docs/performance.md has the rows of `morning`, its two variants and `scarce-relays`. These are the others, with 1,000 devices:

| Workload | Seeds | Excess p50 | p90 | p99, s | Violations |
| --- | --- | --- | --- | --- | --- |
| `hubs` | 73151 to 73153 | 1.33, 1.34, 1.30 | 1.46, 1.47, 1.46 | 1.54, 2.10, 1.88 | 0, 0, 0 |
| `field` | 73141 to 73143 | 1.57, 1.62, 1.75 | 4.2, 4.4, 4.8 | 30, 24, 30 | 0, 1 late channel, 0 |

No run has a half-open link, and the longest isolation is 8.5 s. `uplink_capacity` exempts three channels each on seeds 73113 and 73121, and none elsewhere.

**The mass returns are still late.** 0.2.0 was not run on these seeds, and its checker exempted more, so its 4 to 24 violations in a run do not compare with these 0 to 15.
On three other seeds of `morning`, with the corrected checker on both sides, the punches' rules left the count at 18 against 17. I did not trace these runs' late returns.

`scripts/run_slow_bugs.sh slow-uplink burst` ran once on `6c9e0c90`, as real processes on a busy host. Neither case had a violation.

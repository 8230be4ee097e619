# The download side of mass returns

[The design and its steps](../decisions/download-budget.md), and [the slow author](../decisions/slow-author.md).

## State

Simulated at 62dd1649, one run each, with a warm-up of 30 s. They include the changes to punching, relays and batching. The preview
that is repeated behind a collapsed relay came later. Percentiles are the report's, of finished returns.

| Workload | 4dfb187f | Now | Target |
| --- | --- | --- | --- |
| `morning`, seed 32: excess p50 / p90; unfinished | 13.6 / 49.5 s; 16 | 7.6 / 26.7 s; 14 | 5 / 20 s |
| The same: live p99; `recent_ready_s` p99; violations | 5.3 s; 60 s; 13 | 1.7 s; 8.2 s; 6 | 1 s; 4 s; 0 |
| `morning`, seed 33: excess p50 / p90; `recent_ready_s` p99; violations | Not run | 9.7 / 36.7 s; 33 s; 4 | |
| `field`, 1,000 devices, seed 71: excess p90 / p99; `recent_ready_s` p99; unfinished | 4.8 / 34.9 s; 4.4 s; 14 | 4.6 / 30.4 s; 4.1 s; 14 | 4.2 / 28 s; 3 s |
| `mass-return`, seed 41, on which I found the idle phones: `catch_up_s` p50 / p99 | Not run; 43 to 54 s on others | 35 / 52 s | p99 35 s |
| `fast-downlink`: excess p99. `burst`, `slow-uplink`: live p99 (seed 41) | | 1.3 s. 0.34 s, 1.15 s | 1.6 s. 1 s, 2 s |
| `churn30`, 600 devices, 200 s: excess p99 | | 2.2 s | 3 s |

With the unfinished returns, at their excess so far, `morning` has a p90 of 41 and 45 s and `field` a p99 of 65 s. 150 new seeds of the extended
random faults pass. On real processes `slow_uplink_repeats_posts` uploads 1.05 times its payload. The guard for a TCP download beside a
catch-up was not measured on shaped links, although a flow that fills its uplink is now exempt from `FairShareLimit`.

`downloads-probe.patch` adds each device's pipelines to the probe of `analyze_returns.py`. It uses reflection, so it is not in the product.

## Next steps, by size

1. **Evidence is still requested without end on slow phones.** In `field`, seed 71, d113 (1.6 Mbit/s) sends about ten requests a second
   from 60 s into its backlog, and gets 6 MB. Untested guess: one peer's older and newer heads of a feed look like branches, and the
   limit of 16 positions for a feed evicts them again. Request each advertised head once.
   The whole run sends 9,599 preview and evidence requests, against 34,628 at 4dfb187f.
2. **Symmetric phones and those without UDP** have most of `morning`'s violations. They get saturated public uplinks, and few direct sources.
   They are also the slowest in `mass-return`. Many of the violations are in the small common channel, which waits for the priority
   channel; fetching the smaller backlog first is untried.
3. **Weak phones behind a policer or a short queue** end with 15 to 24 links, drop up to two packets in five, and lose 10 to 20 s to
   further packets. No delay shows there, so the budget is loose. Limit their active sources by inbound loss.
4. **The budget** costs phones on 2 to 12 Mbit/s about 5% of idle time. `DownlinkUseTest`'s queue limit forbids a looser one as it is built.
5. **A site fetches through one member**, and so through one member's sources. Its members could divide the feeds.
6. **An author with thousands of small posts from offline** still uploads 1.75 times its payload at 1 Mbit/s (before: 2.5). It signs several batches
   before its first tree link exists. Slower signing in that time alone changed nothing.
7. **Previews** are not repeated when they are merely stale, and bulk requests do not wait for them.
8. **Shedding children stays**; a log cursor for each child was not built.
9. `RandomFaultTest` fails on 0.8% of other seeds, with [a known stall](../bugs/order/lost-branch-keeps-reader-behind.md).

## Real `steady`, seed 77031

The cause of its p99 of 3.1 s is not found. At 4dfb187f it reproduces with 900 processes (3.6 s, one run), but neither in simulation (1.4 s)
nor with 27 processes (1.6 s). d66 is its only return behind a symmetric NAT, and so the suspect.

# Stalls taken for congestion (open)

[The load delay](load-delay.md) continues this entry.

## Problem

All figures are from real processes, one run each. On 100 one-core machines, `278c67cf` was worse for live traffic than `e3d0b13`, on
other machines and another seed, while 0.1.0 gave 408 and 412 ms on the two sets:

| | `e3d0b13` | `278c67cf` |
| --- | --- | --- |
| Live p99 on healthy devices in the steady phase, ms | 508 | 1,352 |
| Congestion periods | 30 | 791, on 595 devices |
| Children shed | 534 | 4,915 |
| Grafts refused | 165 | 4,545 |

No uplink is short of bandwidth there, and the simulator, without a CPU limit, sheds 85 children among 20,000 devices in `churn30`. Three
changes between these commits read delay or loss more eagerly, and all were tuned in simulation.

## Each switched off alone

160 devices on eight saturated cores, `phases` in 120 s. The machines differ, so the times do not compare.

| Variant | Congestion periods | Children shed |
| --- | --- | --- |
| The uplink's queue is the least delay again, not the lower tercile (two runs) | 67, 57 | 18, 0 |
| The probe's estimate is no capacity | 39 | 7 |
| Inbound loss is no signal | **2** | 23 |

So the loss signal causes the congestion periods. It acts on a single sample, before the stall monitor has had a tick. My guess is that it
also counts the packets that an outage has lost. This fleet sheds too few children to show which change causes that; the tercile is the
suspect, since a third of a member's peers may be stalled at once.

## The collapse of `burst`

With 16 of its 124 devices in each process, on eight cores, live delivery had a median of 94 s, with 3,304 children shed and 4,863 grafts
refused. During the burst the second compiler, which only packed processes use, had 61% of the saturated cores. A minute and a half later
the cores were half idle, and the backlog had still not drained. So the shortage of CPU time starts the collapse, and the control loops prolong it.

With all devices in one process, which compiles once, `burst` has a median of 11 s and recovers, with 823 children shed. `slow-uplink` then
has 52 s and 73 `lost`, with 3,013 shed and 2,557 handshakes refused. Both pass in simulation and, cut to about 30 devices, on real processes.
Whether they pass at full size with enough cores is not known.

## What was changed

[Stalls no longer count as a full uplink](../bugs/network/stall-lowers-uplink-capacity.md). `slow-uplink`, reduced to 29 devices in three processes on three cores that
stay saturated, one real run each:

| | Before | After |
| --- | --- | --- |
| Live median, s | 47 | 14 |
| Posts unsaved at the end | 5,896 | 0 |
| Children shed; grafts refused | 901; 1,186 | 166; 57 |
| `lost`; `caught_up_overdue` | 4; 0 | 4; 15 |

A simulation of that fleet with 40 s of stalls showed both violations too, and their causes: [comparisons of statements](../bugs/network/statements-fill-slow-uplink.md) and
[the wait for a seed](../bugs/order/live-messages-renew-seed-timeout.md). With both fixed it has no violation. Neither fix was run on the real fleet, and nothing at full size.

## Full size after those fixes

On `565fdc58`, seed 1, with 16 nodes in each process on eight cores. One real run each; other jobs shared the machine, whose load was 16 to 28 of 32 cores.

| | `burst` | `slow-uplink` |
| --- | --- | --- |
| Live median, s (on `c5910364`) | 22 (25) | 4.5 (49) |
| Violations (on `c5910364`) | None (1 `half_done`) | 7 `lost`, 59 `caught_up_overdue` (62 `lost`) |
| Posts unsaved at the end | 0 | 0 |

No link stayed half done. All seven `lost` are laptops whose uplink has fallen to 0.5 Mbit/s with 5% loss. They lacked 8,511 to 14,387 saved
messages when the run ended, 10 s after the last of the 200 posts/s, so it does not show whether they recover. Nine of the ten listed
`caught_up_overdue` ended within 5 s of that post. Neither violation is traced.

One more real run had 29 devices on three cores, and 90 s after the overload instead of 10 s. It ended with 4 `lost`, 18 `caught_up_overdue` and 11,279
undelivered messages; the first of those laptops still lacked 1,521. So a slow, lossy laptop can need more than 90 s to drain a backlog from the shortage.

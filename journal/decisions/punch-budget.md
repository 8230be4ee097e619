# One budget for punches

## Problem

Three budgets counted one resource: the transport's 768 mappings, the upgrader's urgency, and the source planner's seven punches for
each channel. An acceptance reserved nothing, and nothing was kept for an isolated member (extended seed 4019: 36 s). All assumed that a
mapping lasts 31 s. A NAT that follows RFC 4787 keeps it for two to five minutes, so a device could occupy 7,400 entries.

## Design

One budget with leases, and one frame that says "I hold a lease" or "I do not". The same frame proposes and accepts, so crossing
proposals need no rule. The planned third message (SYNC) is unnecessary, since a hole stays open for 30 s. The first version had three
steps and an exact retry delay, and was 717 lines; this one is about 600, which is no shorter than the 616 that it replaces.

All figures are simulated, from one run each, and so the maximum is noisy. `steady`, 1,000 devices, 200 s, 0.3% public, 50% symmetric:

| Variant | Excess p50 / max, old fetch | With request pipelines and offers in the join |
| --- | --- | --- |
| d823aec | 1.78 / 3.27 s | |
| A window of 31 s | 1.76 / 4.57 s | 1.48 / 2.67 s |
| 121 s | 1.75 / 4.82 s | 1.39 / 3.06 s |
| 301 s (chosen) | 1.97 / 6.25 s | 1.40 / 2.61 s |
| 301 s, no upgrades of idle links | 1.75 / 5.10 s | 1.37 / 3.19 s |
| The same, and a join's links are punched at once | 1.80 / 6.21 s | |
| 301 s, on NATs that keep mappings for 300 s (a later build) | | 1.41 / 3.20 s |

- I took the first column for the price of the longer window. The trace showed that the old planner asked for sources, and so raised the
  priority, only after 4 s. The fetcher now says so whenever a backlog is large.
- Stages of 48 sockets, or twice the probe rate, gave no gain on 20 symmetric returns (p50 1.62 and 1.60 s against 1.62; maxima 1.94 and
  1.96 against 1.72).
- The budget first ran on the monotonic clock, which stops during a suspension while the NAT's timers run on.
- `ISOLATED` may exceed a NAT of 1,024 mappings over five minutes. I did not measure a strict limit: by calculation it leaves one punch of 80%
  for five minutes, and the promise allows 30 s.
- A restart forgets the budget. That is not fixed.

## Cone NATs ran out first

Seed 124160 (27 symmetric members, 15 cone ones and one 5 Mbit/s contact) began to fail by a second or two: every cone laptop rejected.

| Change | Violations with six warm-up times | The seed itself |
| --- | --- | --- |
| d823aec | 0 | Passes |
| One limit for both ends | 3 | Fails |
| A backlog that lasts 2 s also punches | 2 | Fails |
| And twice the catch-up limit behind a cone NAT | 0 | Fails |
| And twice its upgrade limit (chosen) | Not run; 0 of 5 with still larger cone limits | Passes |

The probes of a cone NAT share one port, so a carrier's quota of ports does not count them. The seed stays marginal, as it was.

## Two seeds that had nothing to do with punching

| Seed | Cause |
| --- | --- |
| 9043803 | A faulty laptop was the only broker across a partial partition, and both sides refused it for 60 s. A refusal now lasts 10 s. |
| 9043557 | The checker. A follow split the report of a link that a rebind had broken, and the second part counted as working. Everybody was then expected to know the contact's new address. |

Afterwards 2,100 new extended seeds on two builds had no isolation and nothing half done. Nine failed on a late `caughtUp`.

## Regional partitions

I could not reproduce a handshake that stays pending for 60 s on `field` with 600 devices. By reading, only a member's own attempts
paused, and the offers that it answered could overlap for ever. The rule now covers both, and a test sends such offers.

The attempt found something else. With a third of the fleet cut off from all contacts and from half of the others, 16 members were isolated
in their crews for the whole 120 s on d823aec, although a chain of brokers joined them. A cone laptop on the way to the broker now relays.

| Variant | `field`: isolated over 30 s; longest | 46 devices, 8 of which reach both sides: seeds over 30 s |
| --- | --- | --- |
| Public relays only | 18; 121 s | Not run |
| A laptop if no public member is connected | 1; 44 s | 2 of 8 |
| Also if a public relay has failed, or the broker is itself relayed (chosen) | Not run | 4 of 20, at 31 to 34 s |

**Open:** if an end reaches the broker through a relay to which it has no connection of its own, it cannot ask that relay. Symmetric ends
get no such relay at all. Carrying the link's packets inside the connections to the broker would cover both.

## Extended seed 812535, open

A symmetric phone is isolated for 30.75 s. The only contact restarts at 16.5 s, and its two requests for a proof of reachability, at 17.6
and 30.6 s during a partition, bring none. The backoff puts the third at 64.6 s, so nobody relays for 50 s, and the phone depends on
punches. A member that is dialed unsolicited at its own interface's address should probably retry without backoff. That is not built.

## Later: one limit, and the cone end pays less

[Tunnels](broker-tunnels.md) removed `ISOLATED` and the doubled limit behind cone NATs, and [a new rule](reachability-over-tcp.md) fixed seed
812535. With 896 mappings for both ends, `steady` with 0.3% public and 50% symmetric members went from an excess p99 of 2.9 to 8.6 s at 2,000
devices. A trace showed a phone whose six first laptops all rejected. It never tried a seventh, since the fetcher asks for at most twice its
sources.

Simulated, 1,000 devices, 69 returns, so each figure is the maximum of one run and noisy:

| Variant | Seed 62 | Seed 63 |
| --- | --- | --- |
| 96 sockets, 640 probes | 14.9 s | |
| Twice the limit behind a cone NAT, as before | 5.4 s | |
| No punches of idle links | 7.3 s | |
| 320 probes | 11.3 s | |
| 192 sockets, 448 probes | 4.9 s | |
| 128 sockets, 448 probes leased in full, no limit for 31 s | 14.5 s | |
| A source that rejects is replaced | 6.6 s | 5.2 s |
| And 128 sockets, 448 probes | 3.0 s | 6.6 s |
| Replacement, on a later build | 7.8 s | 6.5 s |
| And 128 sockets, 448 probes (chosen) | 4.6 s | 3.6 s |

- Without punches of idle links the three relays carried a tenth to a fifth more, and the maxima were not clearly better. They stay.
- The budget was not why `mass-return` was late. Without the five-minute limit it had 60% more direct links and the same five violations.
- The target of 2.5 s is missed. Twice the cone limit with full leases gave 2.6 s, but fills a NAT of 1,024 mappings that keeps them for minutes.
  A member cannot see which laptops have mappings left, and learns it through a busy relay, one round of links at a time.

## Seed 124160 again

With 896 mappings behind cone NATs the seed fails or passes with the timing. Idle links take the cone members' mappings in their first minute,
every later catch-up is rejected, and all of them share the one 5 Mbit/s contact. Six runs of each variant, which differ only in the first backoff:

| Variant | Runs with a late return |
| --- | --- |
| 128 sockets, 448 probes, idle links punched after 15 s | 2 |
| Twice the limit behind a cone NAT | 1 |
| A cone end accepts with 128 mappings left | 3 |
| No punches of idle links | 0 |
| The last two together | 0 |

Punching an idle link only after five minutes (chosen) passes the seed, but not its extended form. Simulated, one run each, it takes the largest excess
from 4.6 s (an earlier build) to 2.6 s with 50% symmetric members, and from 1.6 to 2.3 s in `steady` with 900 devices, whose median is unchanged.
At 2,000 devices with 50% symmetric members the p99 is then 3.7 s, against 2.9 s with twice the cone limit.

On real processes the wait did no visible harm to returns. The slowest of `steady` with 900 devices took 1.60, 1.40 and 1.48 s with it, and 2.50, 1.97 and
1.37 s without, on other seeds. The two slow ones were symmetric phones in the first 20 s, when idle links had probably just taken the mappings.
One of the three later runs had a live p99 of 815 ms, which is not traced; more links now stay on relays.

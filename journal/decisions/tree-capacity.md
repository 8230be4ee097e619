# Trees limited by bytes

All figures are simulated, seed 1, one run each. The transport, the membership and the catch-up were rewritten at the
same time, so only neighboring rows compare. "Lag" is how many messages the median device is behind the author; 250 is a
second.

## Problem

The budget of 0.1.0 counted children (48 to 240) and halved after six congested seconds. In `burst`, one author posts
2 Mbit/s, laptops have uplinks from 5 to 100 Mbit/s, and one with 10 Mbit/s had 25 children. Live p99 was 39 s.

The fluid floor: an edge needs about 2.3 Mbit/s, so the 63 laptops can carry about 1,200 edges and 123 are needed. Capacity
is ten times the demand, and a tree that knew the uplinks beforehand would deliver in about 0.3 s.

## Steps

| Change | Lag 15 s into the burst | Why |
| --- | --- | --- |
| Budget in bytes: shed children above 80% of the measured uplink | 2,249 and growing | I expected this to be enough. Shed children *requested* the same bytes from the same member, since it announced first. |
| A member without capacity defers its announcements to lazy peers; fetched ranges count as load | 2,187 | Requests for acknowledgements also reveal the heads. |
| It refuses three of four requests from lazy peers | 1,937 | One request in four, from nine peers, is still 3 Mbit/s. |
| It refuses ten of eleven, but only while over the budget; a queue counts against the budget | 1,125 | Bulk responses fill the uplink without delaying live frames, so the budget saw nothing, while the one child's own gap waited its turn among them. |
| Also while requests fill an uplink that the tree needs; a busy channel keeps any parent that works | 131, stable | Each change of parent loses the messages in flight, and penalties for being behind or congested changed parents all the time. These two were not measured apart. |

Live p99 went from 39 s to 7.6 s; the target is 1.5 s. **The bottleneck is that an idle uplink's capacity is unknown.** Each
level of the tree finds its limit only when the burst reaches it, after 0.4 s of saturation, and has by then queued
seconds of pushes. A feed is delivered in order, so each gap stops a whole subtree. Not built: measuring the uplink with
a packet train before it is needed, and forwarding a verified push beyond a gap.

## Queued pushes

In `slow-uplink` a laptop with 30 children drops from 500 to 0.5 Mbit/s. Half a second of pushes is then a minute of its
uplink, and its own grafts and requests waited behind them. A reliable lane cannot drop frames, so a device whose queue
exceeds 4 s closes the links of the children that it has shed.

## One election

The tree had its own election, with a rank that any member could claim (B8). It now takes the membership's root. A root
with one tree link forwards nothing, so an overloaded root need not step down; when it did, `slow-uplink` rebuilt its tree in
the middle of the fault. A joiner no longer replaces a root of its own class either. In `TreeStabilityTest`'s scenario that
took p95 from 585 to 423 ms on seed 1, and from 659 to 524 ms on seed 2. The test's limit is 500 ms on seed 1; as in 0.1.0,
other seeds exceed it.

I first blamed that tail on loss, then on churn, then on a badly placed root. Without loss p95 was 610 ms, without churn 573,
and with the tree centered on the root's nearest neighbor 606. It is the scenario's first second: 180 devices join
through one contact, and half have no link when the first 100 messages are posted.

`PathLengthBound` is gone. Routes to a dead root now end with its election, and advertisements are rate-limited.

## A timeout grafts

The paper grafts when the timer expires. Here the graft follows the verified repair, so that a false announcement
attracts nothing, and it is a lease that the first duplicate ends. That is also the general answer to a member that
advertises a route and forwards nothing. Its cost: copies in `steady` at 600 devices are 1.015.

## Cost for each child

With equal delays, everybody chose the same few parents. Each child now pays 3 ms for every child before it. A cost for
the parent's whole fan-out would have made all children leave at once. In the same scenario, p95 on seeds 1 and 2 was 585 and
659 ms at 3 ms, 573 and 468 at 8 ms, and 704 and 528 at 16 ms: no clear gain, so the smallest stayed.

## With paced batches

The 7.6 s above precede the author's pacing of its batches. With it, the seeds that we had looked
at gave 0.3 to 1.4 s, and we believed the target met. Five seeds that nothing was tuned on (21 to 25, simulated, 3e8046a) gave
5.5, 0.70, 6.5, 0.71 and 0.76 s. The result is bimodal: in the bad runs the *median* is 3 to 5 s, and most messages are
fetched instead of pushed, which suggests a gap near the author that never closes. We did not confirm that.

The bad runs also violate `caught_up_overdue`, because two definitions of "in flight" disagree. The node withdraws its claim
above 128 missing messages, and the checker calls a member complete while its delay is under 10 s. At 250 messages/s, a delay
of 3 s for 30 s satisfies both. We changed neither: the checker may not be weakened, and a larger count would hide a real
backlog after a partition. The node should judge by the age of its oldest missing offer instead.

## A slowed hub

`hubs` lost 5 messages at a hub whose link is slowed. Its neighbors kept sending it announcements, among them 20 KB/s of
repeated heads, which left no room for the messages. Deferring announcements to a congested peer, and letting it release surplus
links, took the count from 5 to 0 in three steps. Control traffic needs a congestion response as much as payload does.

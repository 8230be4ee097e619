# No beacons in channels whose members can see the root

## The problem

Every heartbeat had a beacon of about 33 bytes for each shared channel, and a certificate of 200 bytes until the peer showed the same root.
A phone with 512 idle channels on 250 kbit/s took 54 to 66 s for its first exchange, against 60 s. With 31 small channels, heartbeats were 10 KB/s.

## The decision

A counter only proves that the root is alive. A member needs none if it is linked to the root (*adjacent*), or has two adjacent neighbors (*near*),
of which one at least is correct. It is *covered* if no neighbor depends on its counters either. A link then carries a beacon only when it changes.

- A root whose neighbors are all covered does not advance its chain, so it renews no certificate.
- A member that stops being covered probes its next hop, whose reply has the counters, or whose silence starts the usual timeout.
- Each certificate crosses a link once, and the receiver keeps it. Above 32 shared scopes they go in batches of 32, each after the previous reply.
  A joiner that awaits one is no candidate, and does not register at the directories.
- A congested member with many scopes keeps its suspected links as next hops.

In a large channel nearly every member has a distant neighbor, so nothing changes there.

## What was tried

Simulated: four laptops and a phone on 250 kbit/s both ways, with 512 channels; one seed. Each row includes those above it.

| Version | The phone's catch-up | Its traffic after 80 s |
| --- | --- | --- |
| Only adjacent members are covered; certificates once, 32 in each heartbeat | 35 s | 31 KB/s: never settles |
| Batches wait for replies; suspected links stay next hops | Not within 90 s | 31 KB/s |
| Near members are covered too; no candidacy while certificates arrive | 19 s | 0.1 KB/s |

The first version passed the real script in 50 s, which hid that the link stayed full: congestion made links suspected, which changed 512 beacons, which kept
the congestion. The second was worse, because a fixed wait of 10 s ended before the certificates had come. The phone then became 512 roots and searched for each.
The last row's two changes were not measured separately.

Rejected, by reasoning: one chain for all scopes of a process. Without a signature for each scope, a faulty member could name as root a laptop that
does not carry the channel. With a signed list of scopes, each new replica would renew every certificate.

## Costs

- Covered members replace a dead root about 2 s later (calculated): the link is suspected first, and then the timeout runs.
- A root that keeps its links but does nothing else is no longer deposed by its covered neighbors. Before, revealing tokens was enough for that.
- About 150 more lines.

**Test.** `CoveredChannelTest`. Before the change, 3 idle channels sent 8,448 beacons in 13 minutes, and now none.

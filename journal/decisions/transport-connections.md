# Setting up connections: virtual addresses, ids and repeated flights

Figures: `TransportBenchmark`, real sockets with emulated links (laptop 100/20 Mbit/s, 10 ms; phone 50/10 Mbit/s, 25 ms;
70 ms round trip), JDK 17, C1 only, on a shared 32-core virtual machine with a load of 30 to 55. Variants ran side by
side, three times.

## The problem

A join is a chain of handshakes, and all of it counts as catch-up excess. The earlier study of Netty's QUIC had found
that `connect` takes two round trips, that a lost Initial costs a second, and that there is no client migration. A link
must also try several addresses at once, find a symmetric NAT's port, pass a relay and survive a rebind.

## QUIC never sees a real address

Each connection has a constant virtual address, and `PeerPath` maps it to real ones. Candidates, a punch's source, a
relay and a rebind of either end are then one mechanism. The address changes when a packet from a new source raises
quiche's count of accepted packets, which is WireGuard's rule.

Considered and not built:

- One QUIC connection per candidate: a TLS handshake each, and a race for the single-use nonce.
- Waiting for a punch before dialing: half a round trip or more on every link.
- A relay header with nonce and side, which was the plan. The dialer can choose its source id, so the nonce and side
  fit into the connection id, and a relay forwards packets unchanged. The destination id of the first Initial cannot be
  chosen, so long headers are routed by their source id.

The cost: quiche keeps its congestion state when the path changes, and ids can be linked across networks.

## The second round trip was Netty's

BoringSSL pauses to verify the peer's certificate and to select its own. Netty resumes it only when it sends, and
notices the completion only when it receives. `PacketRouter` alternates both, with a 9-byte packet that cannot decrypt.
A test counts flights, so a Netty upgrade that changes this is noticed.

| `connect 500 0`, ticket to first frame at the acceptor | p50, ms | p99, ms |
| --- | --- | --- |
| Floor: 1.5 round trips | 105 | |
| Without the extra steps | 143, 143, 143 | 162, 156, 167 |
| With them | 110, 110, 110 | 133, 119, 134 |

I expected 70 ms from this and got 33. The key exchange is X25519 alone, so the Initial is one packet. A link costs
about 3.6 ms of CPU time on each side, from ticket to close, over the first 500 links of a JVM.

The dialer does not wait for the acceptor's verdict on its certificate. That would cost a round trip, and protects
nothing: the dialer has verified the acceptor, and a refused dialer's frames are never delivered.

## Repeating the first flight

Quiche waits a second before it has a round-trip sample, and Netty cannot change that. Both sides keep the bytes of their
first flight. The dialer repeats its own after 150 ms or on a punch, the acceptor on a duplicate Initial.

| `connect 500 5` (5% loss each way) | p90, ms | p99, ms |
| --- | --- | --- |
| QUIC's own retransmission | 1,109, 1,110, 1,109 | 3,108, 2,180, 2,308 |
| Repeated flights | 347, 350, 353 | 832, 843, 942 |

A repeated packet keeps its number, so the first round-trip sample of such a connection is too high.

## Mistakes

- I gave attempts a 60 s timeout, but an invite's answerer waits ten minutes. Only the protocol sets that timeout now.
- Netty writes an empty datagram after every close. Two in a row became a segmented packet of size 0, and the exception
  stopped the emulated uplink's timer for good. I looked for a double release first; the fault persisting with the
  unpooled allocator ruled that out.
- While looking, I replaced the application close by a plain one. A dialer that closed right after connecting was then
  not heard by its peer, which a test showed, so I restored it.
- That application close could hang the event loop for good. In a fleet on starved machines, 4 of about 1,200 processes
  stopped and grew by 30 MB/s. If the probe timer is overdue, Netty's send before the close arms a Handshake probe but
  does not send it. While closing, quiche then writes an ACK for that probe, adds no PING, never counts the probe as
  sent, and so emits packets forever. A test that stalls the loop for 1.5 s reproduced it. The transport now uses only
  the plain close, and a dialer first waits up to 2 s for a 1-RTT packet, so that the peer can read it.
- QUIC's stream limit counts open streams only. A review showed that finished streams kept 256 KiB each without bound.
- Refused offers kept their relay slots for 30 s, also found in review. Unused relays are now evicted.

## Real NATs

`scripts/check_nat.py` failed on its first run, after the rebind. Links to public members had survived by roaming, so no
new `Hello` told the phone its new address. It offered the old one, the punch failed, and two cone phones stayed relayed.
Members now repeat `Hello` when a peer's address changes, and the script passes.

Port prediction was not tried. The simulated symmetric NAT allocates from a small block, so a gain there would say
nothing about real NATs.

## A pure-Java QUIC

One attempt: `tech.kwik:kwik:0.10.9` does not resolve here, because `tech.kwik:agent15:3.2` is not served. Untested.

## A policer got 97% loss

The audit put a phone behind a policer of 500 KiB/s on loopback. Its four sources sent 1,034 MB to deliver 23 MB, and one
of two runs missed promise 2 by 0.2 s. I suspected that quiche's BBR uses the initial window as its minimum, and a smaller
initial window confirmed it. With no queue the round trip stays near zero, so 64 packets leave for each acknowledgement.

| `policed_downlink`, each run | Seconds | MB sent | Messages fetched for 2,880 |
| --- | --- | --- | --- |
| BBR, 64 packets | 55.2, 54.7 | 1,067, 1,179 | 3,047 in the second |
| BBR, 10 packets | 57.9 | 140 | |
| CUBIC, 64 packets | **61.1, 62.2** | about 63 in the second | 3,354 in the second |
| A shaper at 1.2 times the delivery rate, which grows by half when loss is light | 57.5, 53.7, 53.4 | 60 to 68 | 3,157 to 3,503 |
| The same, moving halfway to the delivery rate, with accelerating growth (`LossShaper`, 87f472c) | 53.8, 50.7, 59.0, 52.5 | 54 to 66 | 3,102 to 3,497 |

Ten packets cost 0.18 s of every return (transport-cpu.md). CUBIC is one line and ends the flood, but failed this case both
times, and took 6.34 to 6.44 s against 6.27 to 6.29 s for `transfer 8 37`. `LossShaper` costs a counter until loss is heavy.
It never engaged in a `hubs` run of 100 devices. With phones on 0.5, 2 and 8 Mbit/s and real delays it engaged on 11 and 13
connections, and changed nothing measurable: the slowest return took 36.8 and 37.8 s, against 39.3 and 37.5 s.

I expected the flood to explain the time too, and it does not. The link is full in every variant, and the time follows the
messages that were fetched twice, after requests to a source with a small share of the link had become overdue.

**The shaper was reverted.** I had not run `shaped_downlink`, the same link behind a queue of 100 ms, because its 32% loss
was below my threshold of 50%. The audit did: 49.2 to 50.7 s without the shaper, and 53.7 to 65.4 s with it, which missed
promise 2 in two of six runs. The link idled, presumably because single connections exceed the threshold and then regain
their rate slowly. A queue is far more common than a policer with no delay, so the flood stays, as a documented limit.

# The transport's throughput and CPU time

Figures: `TransportBenchmark`, JDK 17, C1 only, on a shared 32-core virtual machine with a load of 30 to 80. Variants
ran side by side, three times; compare only within a table. CPU time is the event loop thread's.

## The link is full

`transfer 3 37`: three laptops (20 Mbit/s up) send 37 MB to a phone (50 Mbit/s, 70 ms round trip, 0.1% loss). The
transfer bound is 5.92 s. Headers are 4.9% of the payload, so with half a round trip the floor is 6.25 s. The first
version took 6.36 to 6.39 s, and the present one takes 6.30 to 6.33 s. What was left to gain was CPU time: 20 nodes share
one core in a fleet.

| Option, cold JVM | Seconds |
| --- | --- |
| BBR, 1,350 bytes | 6.46, 6.45, 6.41 |
| CUBIC | 6.46, 6.49, 6.56 |
| BBR, 1,452 bytes | 6.42, 6.50, 6.49 |

1,452 bytes should gain 20 ms, which is below the noise, and would not fit many tunnels and mobile networks.

## Initial window

Seconds, in the middle one of three runs. Netty does not pace, so the window leaves as one burst.

| Senders, MB | 10 packets | 32 | 64 | 128 |
| --- | --- | --- | --- | --- |
| 1, 1 | 0.83 | 0.72 | 0.65 | 0.62 |
| 4, 3 | 0.76 | 0.63 | 0.58 | 0.78 |
| 10, 6 | | 1.22 | 1.35 | 1.82 |

128 packets overflow the phone's queue: ten senders sent 3.6 bytes per payload byte. A second series with 48 packets
could not be told from 64 (7 senders: 0.93 to 1.14 s against 1.01 to 1.11 s). I kept 64. I feared that BBR would shrink
the window of a link that carries only heartbeats; after 25 s of that, 6 MB took 1.09 to 1.13 s against 1.29 to 1.47 s on
new links.

## CPU time per byte

On loopback, 48% of the samples were Java code, 19% quiche and 13% the kernel. Netty does much work per packet.

| Change | Benchmark | Without, CPU ms | With, CPU ms |
| --- | --- | --- | --- |
| Read streams once per batch, not per packet | `loopback 300`, receiver | 2,043, 1,783, 1,865 | 1,777, 1,419, 1,405 |
| Delay acknowledgements of full packets by an eighth of the round trip | `transfer 3 37`, sender | 1,592, 1,689, 1,647 | 1,153, 1,150, 1,232 |
| | receiver | 1,424, 1,545, 1,508 | 1,179, 1,149, 1,239 |
| One reused read buffer | `transfer 3 37`, receiver | 1,190, 1,106, 1,048 | 1,000, 946, 937 |

- Batched reading gained nothing at 50 Mbit/s, where batches were a few packets.
- Delayed acknowledgements also cut the returned bytes from 2.6% to 0.6% of the payload. They add about 4 ms to the
  delay of a live frame behind unpaced bulk traffic (118 to 122 ms).
- The reused buffer first seemed useless. A fleet's profile had shown a buffer allocated and cleared for every read, but
  my benchmark showed that cost only once it had the node's `-Xmx512m`.
- No gain beyond the noise: the pooled or unpooled allocator, leak detection off, lower compile thresholds.
- Netty's conversion of the virtual IPv6 address was 4% to 9% of a receiver's samples. IPv4 addresses with a lookup table
  gave 963 to 975 ms against 950 to 1,072 ms on `transfer 8 37`, and 1,133 to 1,334 against 1,204 to 1,370 ms on
  `loopback 300`: within the noise, so the address still encodes the id.
- C2 cut the receiver's loopback CPU time by about 40% (1,128 to 1,348 ms against 1,993 to 2,392 ms) in a warm JVM.

## Sustained downloads

The delay above ends at any small packet or any frame to send, and after 48 packets of all connections together. A phone
with eight sources therefore acknowledged every four packets of each, and each acknowledgement woke a source twice. After
2,000 full packets without a pause of 50 ms, slow start is over, so the wait is now a quarter of the round trip, at most
20 ms, and nothing ends it early. The cost is that such a node's replies on its busy links wait as long.

| `transfer 8 37`, three runs side by side, load 30 | Senders, CPU ms | Receiver, CPU ms | Returned bytes | Seconds |
| --- | --- | --- | --- | --- |
| Before | 1,425, 1,553, 1,567 | 1,213, 1,416, 1,475 | 1.5% | 6.27 to 6.31 |
| After | 961, 1,036, 1,039 | 1,030, 1,087, 1,139 | 0.6% | 6.27 to 6.28 |

Two groups of ten one-core machines could not show this gain: they differed more from each other than the builds did.

## Large packets: a switch, off by default

`-Dbaltic.maxPacketBytes=16000` takes `loopback 300` from 1.35 to 1.59 s down to 0.56 to 0.61 s, and the receiver's CPU
time from about 1,290 to 320 ms. It is off because real paths have an MTU of 1,500 at most.

Choosing it automatically on loopback would speed up benchmarks and no deployment. Quiche's path MTU discovery was not
tried: QUIC does not see path changes here (transport-connections.md), so after roaming to a smaller MTU the heartbeats
would pass and every full packet would be lost.

## Live messages cost wake-ups

`live 10 60 1100` costs about 680 µs at the sender and 500 µs at the receiver, with the emulated links. The same packet
in a bulk transfer costs 6 µs. The profile is flat, with the context switch on top (12%), which points to cold caches
after each wake-up. An idle link costs nothing in the transport, but each heartbeat costs as much as a message. So the
lever is fewer packets, and that is the protocol's: one timer tick for all links, and batched announcements.

Each such packet is acknowledged by a packet of 60 bytes. Letting the next heartbeat carry the acknowledgement needs a
`max_ack_delay` of a second, which the sender adds to every probe timeout. A lost offer would then stall a join by more
than a second. Netty also completes the reads of all connections together, so one link cannot wait while another
replies. I did not build it. Heartbeats every 2 s took the same packets from the other end.

A later profile on the one-core machines (6,600 samples of event loops with live traffic) was as flat: the context switch
11%, `sendmmsg` 10%, quiche's receive and send 10%, the protocol 7%, and no Java method above 1.3%.

## Start-up

In a `node run` with class-data sharing, under a load of 40, the first Initial left about 0.33 s after the JVM's start,
and the contact's reply to the join was decoded at 0.38 s. Binding, with both TLS contexts, took about 57 ms of CPU time
and the first dial 20 ms. No security provider parses a key or certificate: BoringSSL gets fixed templates. I found no
single item above 10 ms in that, and left it.

## The paced transport on real processes

The sections above measured QUIC. These figures are from `fleet run`, with the variants side by side on the same cores, one run each;
CPU time is from `schedstat`, and includes the emulated firewall. *Return* is six returns of 37 MB from eight laptops that also carry 12
posts a second. *Live* is `steady` without churn, with 24 to 41 devices.

A live message on a phone wakes the protocol thread 4.4 times, twice for the emulated delay, and a wake-up costs about 350 µs. The
profile is flat, and a bulk packet passes the same code in a tenth of that time: the cost is cache and TLB misses. Sockets, timers, packets
and the cipher are about a fifth of such a phone's CPU time, so no transport reaches the target of 1.7 ms from 2.6.

| Change, alone | Measure | Without | With |
| --- | --- | --- | --- |
| Heartbeats are acknowledged by the peer's next packet | Simulated live packets, thousands; IP bytes per payload byte | 490; 1.559 | 382; 1.537 |
| | *Live*, µs a message: laptop; phone | 3,480; 2,546 | 3,339; 2,566 |
| Bursts of up to 32 ms, in proportion to the sources | Simulated bursts; acknowledgements in 12 returns | 45,177; 34,670 | 23,552; 23,821 |
| | *Return*, with the heartbeats, ms: a source; the phone | 5,837; 4,457 | 5,192; 4,324 |
| Datagram buffers from a ring, not from Netty's pool | *Return*, ms: a source; the phone | 5,224; 4,375 | 4,945; 4,226 |
| A timer that is early by half of its delay is replaced | *Return*, twice: the phone's protocol thread, ms; its switches | 2,327, 2,344; 4,627, 4,494 | 2,284, 2,245; 4,270, 4,166 |
| Transparent huge pages | *Live*, µs: laptop; phone | 3,649; 2,572 | 3,409; 2,435 |
| | The same on another machine | 4,394; 2,781 | 3,932; 2,513 |

- **Wrong guess: a fifth fewer packets saves a fifth of the transport's time.** The acknowledgements of one tick's heartbeats arrived
  together, and each was sent in a wake-up that had to happen anyway.
- An unacknowledged heartbeat that is lost would outlast the failure detector's margin. The receiver therefore pings in the tick before it
  would suspect the peer, and a packet that leaves an old one unacknowledged makes the sender repeat it. Asking with a heartbeat probe
  drew a reply with all beacons; a slowed hub's longest isolation on six seeds was then 18 s, against 12 s before and 5.5 s with a small prompt.
- An earlier test of longer bursts measured a whole fleet, whose live traffic hid the gain.
- Not built: bypassing Conscrypt's `engineInit` (1.5%; it needs a class in Conscrypt's package), and bypassing Netty's channel (about 5%,
  estimated; its public socket API has no receive offload).

**The downlink of a standard return is full.** In 40 simulated returns it idled for a median of 0.04 s between its first and last full
50 ms, and no tail loss showed. The rest of the 0.48 s beyond the bound is bytes: 57 of each 1,500 are headers and the tag (0.25 s), and
the remainder is the messages' framing and live traffic. A shorter chunk offset would gain 4 ms a byte, so I left the format.

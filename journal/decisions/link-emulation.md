# Emulating access links cheaply

The firewall runs inside each node's process, so its CPU time counts against the 20 nodes that share a core. The first
fleet on one-core machines was saturated, and its profile showed three wake-ups per packet: the sender's uplink timer,
the read, and the receiver's downlink timer. Conditions of the figures: transport-cpu.md.

| Change | Benchmark | Without | With |
| --- | --- | --- | --- |
| The receiver applies both delays | `live 10 60 1100`, sender, µs | 677, 743, 700 | 672, 690, 671 |
| | receiver, µs | 533, 617, 602 | 492, 522, 507 |
| A 4 ms tick for packets in a backlog, else 1 ms | `transfer 3 37`, sender, ms | 1,153, 1,150, 1,232 | 1,152, 1,079, 1,082 |
| | receiver, ms | 1,179, 1,149, 1,239 | 949, 875, 896 |

I expected a quarter from the first change, since it removes two of eight wake-ups, and got about a tenth. The transfer
time is the same with and without both (6.30 to 6.40 s).

## No timer at the sender

On one core, the five sources of an eight-hour return spent 23 s in their event loops, or 87 µs for a packet that costs
6 µs in a burst. A 20 Mbit/s uplink released two packets for each 1 ms tick, each time with a wake-up and a system call,
and the 4 ms tick applied only behind a backlog, which BBR avoids.

The uplink is now arithmetic alone, the same `LinkQueue` as in the simulator. The packet leaves at once, with its waiting
time and the sender's delay in a 5-byte header that counts as no bytes, so a burst stays one system call. The receiver
holds it for that time and its own delay, then passes it through its downlink's queue, all with one timer. The tick is
4 ms while 32 packets are pending.

| `transfer 8 37`, three runs side by side, load 30 | Senders, CPU ms | Receiver, CPU ms | Seconds |
| --- | --- | --- | --- |
| Before | 1,624, 1,860, 1,990 | 1,255, 1,518, 1,604 | 6.29 to 6.30 |
| After | 1,425, 1,553, 1,567 | 1,213, 1,416, 1,475 | 6.27 to 6.31 |

I expected half and got a sixth. With eight senders the acknowledgements, not the uplink, set the rate of wake-ups; see
transport-cpu.md.

Two consequences. A packet that waited in the sender's queue could be overtaken by a later one if the real network
delayed it more, so the receiver keeps each sender's order. And up to 100 ms of queued packets still arrive after their
sender was killed, as if the queue were in its modem.

## Bursts in one datagram

Between virtual machines, every packet passes a user-space tunnel on the nodes' own core, which no device has to do. With
`--mtu`, consecutive packets for one recipient cross that network as one datagram. They keep their 1,350 bytes, and each
still has its own loss, queueing and delay, so the node sees what a network card with receive offload would give it.

| `churn30`'s minute, 800 devices on the same 40 one-core machines, one run each | Machines busy, mean / most | Excess p50 / max | Longest isolation |
| --- | --- | --- | --- |
| MTU 1,500 | 67% / 91% | 6.7 / 34.7 s | 16.7 s |
| `--mtu 60000` | 63% / 85% | 5.2 / 31.1 s | 15.8 s |

I expected 15% of a return's CPU time. The tunnel fell only from 12.4 to 11.5 points, because most of its cost is the
wake-up for each small live packet. It is off by default, because most networks have no jumbo frames.

## Limits

Rejected:

- Twice the own delay on the downlink, with no header. Round trips would be right, but a phone-to-laptop hop would take
  20 ms and not 35.
- A coarse tick for every packet. It would add jitter to the live latency that the fleet measures, and at about 100
  packets per second few of them share a tick.
- Rounding each packet's due time to its own tick. Two tick sizes could then reorder one flow, which QUIC takes for
  loss. The queue is ordered by exact time, and only the timer is rounded.

While the node pauses its reads, the firewall pauses too; [packet-cpu.md](packet-cpu.md) has the design.

Known distortion: while a process gets no CPU time, its emulated downlink stands still, and the packets in the socket's
buffer then arrive as one burst.

The ticket gate filters only outbound packets. Every node has one, so nothing unticketed reaches the network, and a punch
that overtakes its answer still arrives, as it would in reality.

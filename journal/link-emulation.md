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

The sender writes its delay into a 5-byte header that counts as no bytes. The modelled path is uplink queue, both NATs,
downlink queue, then both delays. For each flow that is equivalent to delaying first. A packet that is due within 1 ms
leaves at once, so the uplink's serialization time can be up to 1 ms too short.

Rejected:

- Twice the own delay on the downlink, with no header. Round trips would be right, but a phone-to-laptop hop would take
  20 ms and not 35.
- A coarse tick for every packet. It would add jitter to the live latency that the fleet measures, and at about 100
  packets per second few of them share a tick.
- Rounding each packet's due time to its own tick. Two tick sizes could then reorder one flow, which QUIC takes for
  loss. The queue is ordered by exact time, and only the timer is rounded.

Known distortion: while a process gets no CPU time, its emulated downlink stands still, and the packets in the socket's
buffer then arrive as one burst.

The ticket gate filters only outbound packets. Every node has one, so nothing unticketed reaches the network, and a punch
that overtakes its answer still arrives, as it would in reality.

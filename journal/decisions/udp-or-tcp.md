# When to prefer TCP, and how many connections

**Throttled UDP.** Behind a UDP policer of 256 kbit/s, a phone fetched 15% of a backlog that TCP carries in 13 s. Any working UDP path
outranked TCP.

- Moving each link by itself needs a relay for every private peer, and so a new negotiation. I did not build it.
- Trying TCP for all links and moving back would cost seconds on every policer that limits both protocols.
- Chosen: time up to 420 KB of padding over one TCP connection, at most once in ten minutes. If that is twice as fast as all UDP
  links together, close them. The protocol then does what it does where UDP is blocked. The backlog takes 21 to 22 s on real processes.

Two false verdicts showed only in the simulator. Live traffic on a link with 15% loss is slow and lossy, and TCP easily doubles its
rate, so a direction now counts only while it has a backlog. An overloaded relay drops relayed packets but not its own padding, so
relayed paths are no evidence.

**Connections.** Eight stripes gave each device without UDP six connections at its contact. Fewer stripes would slow lossy phones,
since loss limits each TCP connection. Links now share one, and take their own while they carry bulk data: 12 real phones hold 12.
The first version closed the former connection in the same sweep as the move, which ended the link at the peer; the real case
passed nevertheless, and only the test in virtual time found it.

A simulated contact with 500 such phones, which arrive within 20 s, links them all and delivers every post, but 82 are isolated for
30 to 54 s. It refuses 96,000 of 143,000 offers as their broker, and 39,000 handshakes time out. A relay table of 4,096 changed nothing.

**mDNS.** JmDNS answers every query, and each node queried three times in 20 s: 9·N² messages a minute. Growing intervals would not merge
two reconnected parts of a LAN within 30 s, and JmDNS neither rejoins the group on a recreated interface nor leaves unicast to the
host's responder. A small responder of our own repeats its announcement three times a minute, from a new socket. On real processes a
phone whose interface was recreated linked after 9 s, and five phones with only IPv6 link-local addresses after 2.4 s.

## Stripes

Phones without UDP on 1.5 to 5 Mbit/s, with 2% loss and a round trip of 220 ms, got 0.3 Mbit/s for each connection in the simulator.

**The simulator was too harsh, and then too kind.** Linux's CUBIC carries 0.43 to 0.48 Mbit/s over the project's shaper at these values
(four flows, 60 s). The model sent a packet of 1,472 bytes as two segments, and took a lost acknowledgement for lost data. Correcting
only that gave 0.74, because it had Reno's increase with CUBIC's decrease. With CUBIC's increase it is within 0.4 to 0.55, which a test holds.

A link had one connection of its own, so the rate depended on the number of links, which grows slowly. Now the dialer rotates its packets
over further connections. Peers and relays already answered where the newest packet came from, so a download follows the acknowledgements
and no new message is needed. The connections reorder packets by a round trip or more; a flag makes both ends wait for that.

| Simulated, one phone on 4 Mbit/s, 68 s; each row on top of the last | Messages | Duplicate bytes |
| --- | --- | --- |
| Stripes, with the adaptive reordering window | 20,746 | 7% |
| A window of three probe timeouts | 21,168 | 0.8% |
| Six | 23,676 | 0.1% |
| The same phone with UDP | 29,013 | |

| Seconds for 37 MB, one run | 4.7 Mbit/s | 2.7, policer | 2.5, uplink 0.27 | 3.1 | 2.2 | 5, 40 ms queue | 4 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One connection for each link | 140 | 168 | 186 | 236 | 189 | 106 | 119 |
| A stripe for each 16 KB | 97 | 161 | 183 | 137 | 185 | 114 | 126 |
| For each 8 KB, which landed | 90 | 156 | 177 | 147 | 183 | 99 | 111 |

Such a link is now mostly full, but TCP's, TLS's and our own headers leave about 84% of it, and a return gets 60 to 75%. So a backlog just
below 80% of the link can still be late. Behind an uplink of 0.27 Mbit/s, acknowledgements and heartbeats saturate that uplink, and three
seeds of a smaller fleet gave only 30 to 40%.

No gain in means of three seeds on four such links: pacing at 125 to 200% on stripes, larger windows, no `PROBE_RTT`, delayed
acknowledgements of our own (a third fewer), delayed acknowledgements in the TCP model. In single runs, 16, 32 or 48 stripes were like 24.

**Wrong guess:** that `field`'s two lost sessions on seed 61 were such phones. The one that remained has UDP, 1.83 Mbit/s and a backlog
at 79% of its link; its downlink was 93% full.

Another model found that 32 phones could hold all of a contact's optional connections, and that refused stripes stayed open. Stripes now
have their own limit. Taking them back was not built, because closing the connection on which a peer answers ends its link.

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

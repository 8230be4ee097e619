# The broker as the relay of last resort

## Problem

Promise 4 holds wherever a chain of brokers joins two members, but a link needs a path of its own. Three special cases supplied one when no
public member could: a cone laptop as a relay, a birthday punch for a pending ticket, and a mapping limit above that of a small NAT for it.

The scenario has 46 devices in two regions that cannot reach each other. One region has both contacts, eight laptops reach both regions, and
each of six crews has one phone in each. The figures are the longest isolation, simulated.

| Variant | Cone phones | 30% or 40% of the phones symmetric |
| --- | --- | --- |
| The three special cases | Over 30 s on 4 of 12 seeds, at most 45 s | The whole 79 s on 8 of 8 |
| Tunnels | At most 20.5 s on those 12 | At most 22 s on those 8; 28 s on 60 new seeds of both kinds |
| And no release of a handshake's broker, and a tunnel at once after a tunneled hop | 22.75 s on the 60 seeds of both kinds | |

The earlier entry reported 31 to 34 s because it had only cone phones. On 46 real processes, the worst of the 60 seeds gave 19.25 s.

## Options

| Option | Verdict |
| --- | --- |
| The broker relays plain datagrams on the sockets of its two connections | Not built. It fails when an end reaches the broker through a relay, which is the usual case from the second hop across a cut. |
| The link's packets as frames of the two connections | Not built. Reliable delivery and congestion control would run twice. |
| A header of six bytes that names the carrying connection | Chosen. It nests, the relay table is unchanged, and the content is sealed already. |

Every punch now starts on an established link. So the punch frame no longer passes the broker, two priorities became one flag, and a device
always fits a NAT of 1,024 mappings. That also removed the doubled limit behind cone NATs, which had been fitted to one seed and
contradicted the testbed's own NAT.

The cost is that a tunneled link dies with either connection below it, and loads a member that may be a phone. Such a link is therefore
punched at once, and the connections below it are neither idle nor surplus.

## What the trace of the 28 s showed

A member released its link to the broker, as surplus, 60 ms after it had started a tunnel on it. Links that a pending handshake uses were
protected only from the idle timeout. Each tunneled hop also waited 0.9 to 1.5 s for direct paths and a public relay that could not work.

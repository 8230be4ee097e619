# What punches and handshakes cost

## Problem

On 100 one-core machines this build had 2,389 handshake timeouts against 261 for 0.1.0, and 2,856 relays against 238. We took that for
birthday punches that cost CPU time and time out without it. That guess was wrong.

## Measurements

Real processes: `phases` with 80 devices on four pinned cores for 150 s, one run, with every node sampled by async-profiler (406 s of samples).

| Work | Share of the nodes' CPU time |
| --- | --- |
| Birthday punches, their sockets included | 0.15%: about 12 ms at each end of each of 25 punches |
| The loop that decides on them | 0.2% |
| All TLS handshakes of UDP connections | 0.9%: about 2 ms at each end |
| Signaling and discovery in all | About 3% |

The same workload without the profiler made 646 links and transit connections and 507 dials of contacts, against 601 and 555 for 0.1.0.
So no handshake was worth removing for its CPU time.

The simulator has the same excess of failures without any CPU limit, so they are no sign of a busy processor:

| Simulated | Offers | Refused | Timed out |
| --- | --- | --- | --- |
| 0.1.0 | 815 | 237 | 32 |
| Before | 1,700 | 1,034 | 150 |
| With both changes below | 933 | 314 | 104 |

Nearly all were offers to members that had just died, and that their neighbors still listed. A refusal for want of a route was repeated
every 0.5 s, and a member's own suspected neighbors were its first candidates. An optional link now backs off after such a refusal, and
suspected neighbors come last. In a unit test the first alone takes 219 refusals to 98 where candidates are few, and the second 117 to 85
where they are many. The remaining timeouts are offers that a broker forwards before it suspects the target, which takes longer than in
0.1.0 because idle phones send fewer heartbeats. "Relays" counts one small frame that reserves a relay for each offer in a join.

## Resumption is not built

| Gain for a wake-up of 0.97 s | Size |
| --- | --- |
| Round trips | None. A resumed TLS 1.3 handshake still takes one, Conscrypt has no early data, and a link's handshake is inside its ticket already. |
| CPU time | At most 8 ms: two handshakes precede the first byte, each with two ends of 2 ms, and a resumed one still exchanges keys. |

That is calculated from the profile, and is a tenth of the 70 ms that are missing. It would need stored tickets, their expiry, and a second
way to check credentials and revocations.

## Searches

A slow hub that had lost its links in 50 channels sent twenty searches a second, since each channel had its own retry time. Retries now share
frames. The hub's longest isolation on eight seeds did not clearly change: 0 to 11.5 s before, and 0.75 to 9.25 s after. The seed of
`SlowHubTest` was the 11.5 s, which is why I looked.

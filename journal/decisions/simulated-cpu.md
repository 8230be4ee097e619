# A CPU budget in the simulator

## Problem

d823aec collapsed on one-core machines, and no simulation showed it: a simulated device computed in no time, so it never
mistook its own stalls for slow sources.

## Options

| Option | Verdict |
| --- | --- |
| Charge the host's real CPU time for each event | Not deterministic, and the simulated store and cryptography cost nothing like the real ones. Not built. |
| Delay each event by its cost, as one server with a queue | Every waiting packet is scheduled again after every event, which is quadratic in a stall. Not built. |
| A quota for each period of 100 ms, as Linux has it | Chosen. It is how the real runs were throttled, and waiting events move once a period. |

The costs come from real processes of d823aec: 47 µs for a message of a backlog, and 2.8 ms for a live message on a phone, of
which the acknowledgements and announcements are charged as frames of their own. The cost of a connection and of a listed head
is an estimate from one trace, in which seven new links took most of a slow phone's CPU time for 7 s. A start takes the usual
time divided by the share.

## Does it show the collapse?

`overnight`, 400 devices, seed 3, 300 s, on the fetch loop of d823aec. The eight-hour phone behind a symmetric NAT, one run each:

| | No limit | 15% of a core, simulated | 15% of a core, real |
| --- | --- | --- | --- |
| Its catch-up | 32 s | 173 s | A third after 97 s |
| CPU time for a message | | 75 µs, against 40 without waste | 109 to 133 µs, against 47 |
| Its handshakes | At most 33 | 76 | 24 to 27 in 97 s |

So the loop appears, and costs about 60% of what it does on real processes. The model cannot show work that causes no traffic,
such as a scan of all offers, nor garbage collection or the compiler. The real-process runs remain the test of those.

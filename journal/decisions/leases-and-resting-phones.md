# Leases, resting phones and suspensions

## One lease

0.1.0 had leases of 5, 12 and 20 s, chosen by congestion and channel count. A lease from measured delay alone cannot survive
a queue that appears at once (N11), so every link now has the long one, plus the measured delay. Nothing waits for it:
suspicion after 3.2 s starts the replacement. In `FailureDetectionTest` a sudden queue of 8 s expires no lease.

The cost shows in `faults` (1,000 devices, simulated): the longest isolation rose from 5.75 s to 17.25 s. The four periods above
9 s are symmetric members at the death of all contacts. I traced one: it had no route, but a dead relayed link counts as one
until an end drops it. Isolation after a rebind did rise, from 4 s to 8.5 s; I did not find why.

My first congestion monitor counted only peers that were alive. On a hub whose downlink collapses few are, and it needed 15 to
18 s. Silent peers now count as delayed if many of the others are; that hub then needed 6 to 9 s, with a new transport too.

## A phone at rest

| Option | Verdict |
| --- | --- |
| One long interval for all links | Not built. The loss of a channel would be noticed after 20 s. |
| 6 s on one link for each scope, 18 s on the others, and a probe of all when one fails | Chosen. A resting phone suspects all its links within 11 s of losing them. |
| Heartbeats without acknowledgements | Not used. It saves about 65 bytes each, but one lost packet would look like a failure. |

Real processes in network namespaces, three channels, five links, 108 s with Ethernet headers, one run each at a load of 30 to 45:
42.3 and 42.1 KB/min in and out on 0.1.0, and 5.6 and 5.6 now. That includes the new transport and anti-entropy. With ten links
the simulator shows 47 heartbeats and 2.4 KB of frames a minute, or about 8 KB with packets and acknowledgements (calculated).

Random faults found a flaw (extended seed 1367): a member that heard nothing on a link still raised its interval, so a peer that
heard it kept the link for 33 s. A suspected link now keeps the shortest interval.

## Suspension (W3)

Closing all links on a jump of the wall clock is simplest, but lets that clock decide. Peers are suspected instead until they
answer a probe; frames that waited in the socket do not count.

After a SIGSTOP of 15 s, a real phone was current after 3.1 s on 0.1.0, and at first after 4.1 s now: each link that its peer had
closed excluded that peer for 3 s. A resumed member no longer excludes them, which gives 0.13 s (one run each, under load).
My script saw no false `caughtUp` on either version, so only the tests show that part.

# Repair from the passive view

All figures are simulated, one run for each seed.

## Problem

In 0.1.0 shuffled entries supplied 0.08% of the links. Shuffles walked the whole membership, so few entries carried a given
channel, and repair always took the shortest route, which a neighbor's neighbor always has.

## Decision

A shuffle walks within one scope, for two hops instead of three, and brings the last member's laptop neighbors. A repair that
leaves at least three links takes such an entry first; an urgent one takes the shortest route. Deleting shuffles was the
alternative, and is the second row of each pair.

`baltic experiment repair --devices 1000`: every contact dies, and then 30% of the others within a minute. Links that the
survivors opened afterwards:

| Seed | Shuffles | From shuffles | From neighbors' views | From FORWARDJOIN | From partition repair | Longest isolation | Clustering | Of a random graph |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Yes | 1,434 | 512 | 699 | 0 | 6.5 s | 0.091 | 0.069 |
| 1 | No | 0 | 1,853 | 1,081 | 0 | 6.5 s | 0.100 | 0.064 |
| 2 | Yes | 1,277 | 450 | 647 | 0 | 7.3 s | 0.093 | 0.072 |
| 2 | No | 0 | 1,491 | 998 | 1 | 9.0 s | 0.098 | 0.071 |
| 3 | Yes | 1,351 | 477 | 626 | 0 | 7.5 s | 0.093 | 0.065 |
| 3 | No | 0 | 1,740 | 1,081 | 0 | 7.5 s | 0.098 | 0.064 |

No link came from a contact, no run has a violation, and every survivor ends with at least four links in each channel. The
random graph has the same degrees, device kinds and shared channels. Shuffles supply 54% of the repairs and lower the
clustering a little; connectivity does not need them. Before the failures, 72% of the links came from contacts, at entry.

## Why the largest degree rose from 120 to 204

That was a real run of `phases` on 0.1.0, whose report does not name the member. The simulator shows the same factor with
2,000 devices and 360 s: the largest degree rises from 57 to 97 and stays there. It always belongs to a public member, whose
links to members behind symmetric NATs rise from 42 to 70; no other member exceeds its capacity of 40. Those members could
link only to public ones, which had 192 extra slots for them. When public members died, the survivors inherited the links, and
nothing moved them back. Symmetric NATs are now punched, and the extra slots are gone. In the same workload the largest degree
is now the laptops' capacity, 63, before and after the churn, and a public member's falls from 49 to 35.

## Special cases

Each was removed, and restored if a test failed.

| Case | Without it |
| --- | --- |
| Hub mode, dormancy, `RepairPacer`, shedding links, the slots for symmetric members, pinned merge links, the pause of walks after slow handshakes | No test fails. Deleted. The last came from overloaded real machines, which were not rerun. |
| Few attempts at a time when many links fall silent together | `SlowHubTest`: 249 offers and dials against a limit of 200. Each hub sent 48 offers at once, seconds before it could measure congestion. |
| Seven links for a laptop instead of five | `ExperimentTest.overlayHealsAfterHalfOfItFailsWithEveryContact`: 8% of the survivors lost every link. 0.1.0 had five and passed on that seed; its seed 2 delivers 85%. |
| A joiner waits for a second observer of its NAT | `MembershipRecoveryTest`: seven offers instead of three. |
| A congested member refuses optional links | `OverlayTest.requestedSourcesArrive...` |

The wait for laptops and the walks through a merge link were ported without being removed alone.

A wrong guess: I expected a symmetric phone to do as well with laptops as with public members at once. Until the transport could
punch, those links stayed relayed, and the excess p99 of `churn30` (1,000 devices) was 21 s against 5.3 s. With punching it was 2.9 s.

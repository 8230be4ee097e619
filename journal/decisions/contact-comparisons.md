# When a member with links dials a contact

## Problem

Six scripts showed groups that stayed apart although a route joined them. In each, something that a member remembered had ended its dials for good: a reply, a backoff,
its own answer at an address, a link to that member elsewhere, or a neighbor with a lower id. The opposite fault was known too: the machine of a killed contact got 1,000
datagrams a second from a fleet of 20,000.

## Options

| Option | Result |
| --- | --- |
| Every member dials each configured contact when a root changes | Not built. One laptop that leaves would send 20,000 handshakes to each contact. |
| Every member dials them at a low fixed rate | Not built. Ten minutes misses the 30 s, and still costs a contact 33 handshakes a second (calculated). |
| The beacon carries a hash of the root's configured contacts | Not built. Members with different lists, as in the testbed, would all dial. |
| Dial until the contact reports the member's own roots, and restart that on local evidence (chosen) | No wire change, and a return adds no dial while the roots agree. |

The evidence is the loss of the last link beyond the LAN. A changed root or one expired link counts only in a small component, where it is cheap. A member knows no size, so it counts
the members within two hops: at most 24 is small. A changed local address is no evidence, because it loses the links anyway.

The LAN follows the same rule. Without the exemption of members within two hops, each arrival on a LAN of 50 would cost 100 handshakes after every restart (calculated).

## A dead contact

No constant bound on the sum keeps promise 4. Any member may be the only one that gets a route, without a local event, so each must send something within 30 s. I lowered the factor instead.

| For each member and dead contact | Before | After |
| --- | --- | --- |
| Dials a minute, median phone of 142 members (`ContactComparisonTest`) | 6 | 3 |
| Datagrams in a dial | 4 | 2 |
| Datagrams a second in a small component (eight real processes, one run each) | 0.54 | 0.27 |
| The first dial after a root's report | Ten padded HELLOs and TCP | Like the later ones |

In a large component that is a quarter of the rate. It was not measured on a fleet. A refused TCP connection could give a constant bound, but a firewall that rejects looks the same as a killed process.

A contact that returns answers 50 redials a second, so 20,000 members take 400 s to learn that it is back. A device without links sends a HELLO, which that limit does not affect.

## Costs and limits

- A lost dial costs 20 s in a large component, where it cost 10 s. In the rush after a return, the redial of an island's only routed member may go unanswered.
- A large component whose roots lack a contact in their configuration dials it only through the roots, their backups, and members that have lost all links beyond their LAN.
- A small component keeps dialing a public member that has left for good.
- A member that is no prober dials one LAN contact in 2 s, the newest announcement first.
- The JVM's DNS cache of 30 s is global, so the library still leaves it to the application.

## Tests that were wrong

`reply_backoff_outlasts_outage` needs a phone that is not linked to the contact, and checked that once. In 2 of 9 runs on 0.2.0 the link opened later and stayed, so the phone never dialed, which
was the setup error. The script could also pass falsely, through the server's tunneled links that had not yet expired. It now ends such a link, and waits for both devices' links to expire.

`RootElectionTest.deadRootIsReplacedWithFewMerges` allowed a mean of 4 merges over six seeds, and got 5.0 with this change. Over 240 seeds the mean is 3.65 before and 3.78 after, with a standard error of 0.08 each, so
any change of the random draws could fail it. It keeps its limit, over 60 seeds.

`ShardedDirectoryTest.settlesEachFollowerAfterItVisitsTheArchiveInAnyShard` assumed that no link of a registered route is released within a refresh. Before this change its scenario already failed with 4 of 16 seeds,
and after it with 8, seed 1 among them. In the cases that I traced, a broker refused with `NO_ROUTE`. It keeps its 5 s unless the follower gets that refusal, and then allows for the refresh. The visit is required either way.

# Joining, and keeping the overlay random under the broker rule

## Problem

HyParView's join is a set of six-hop random walks, each ending in a direct dial. Here each hop of a walk is a handshake
(about 180 ms for a phone), so a faithful join would cost a second before the first useful link, on the path that the
headline measures. Linking only to neighbors' neighbors is quick, but a graph model showed that it destroys the overlay.

## Design

Link at once to what contacts propose, and randomize later. Contacts can propose a random sample because laptops keep a
rotating signaling connection to one of them ("standby"). A ticket between two members that are already connected turns
that connection into the link.

## Each part alone

Simulated: `churn30`, 8,000 devices, 150 s, seed 5, about 1,000 returns, one run each, at commit `2e86508` with one
constant changed at a time. In so short a run the churn is compressed into 22 s, which saturates the public members, so
the overall p99 (22 to 29 s, all symmetric NATs) says nothing about the membership. The cone p99 does.

| Variant | Excess p50 (s) | Cone p99 (s) | First link p50/p99 (s) | Live p50 (ms) | Mean degree | Clustering | Offers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| All parts | 1.73 | 2.79 | 0.91/1.28 | 143 | 19.1 | 0.037 | 160,902 |
| One contact at a time instead of four | 1.90 | 4.56 | 1.13/4.39 | 141 | 19.9 | 0.038 | 202,085 |
| No standby laptops | 1.84 | 3.20 | 0.92/1.32 | 141 | 19.4 | 0.036 | 175,307 |
| No 700 ms wait for preferred peers | 1.79 | 2.98 | 0.95/1.37 | 141 | 19.2 | 0.035 | 169,303 |
| No random walks | 1.71 | 3.11 | 0.91/1.29 | 166 | 15.7 | 0.083 | 69,936 |
| A second public carrier dialed after 400 ms instead of 1 s | 1.71 | 3.06 | 0.93/1.26 | 142 | 19.1 | 0.037 | 161,278 |

The last row changes nothing that cone devices do, so its 0.27 s is the noise of that column. First-link times include an
assumed process start of 0.5 s.

- Racing contacts is the one large gain: 3 s at the p99 of the first link, when 30% of the contacts are dead.
- Standby gains 0.1 s at the median. I had expected more: a contact's own neighbors already cover most channels.
- Walks halve the clustering and gain 23 ms of live latency, but more than double the handshakes and add 3.4 links per
  member. Most of that was phones, which made one walk per channel although their contact-proposed links were random
  already. Phones now walk only to replace a link that closes a triangle.
- The earlier redial was a wrong guess and is not in the code: symmetric phones wait for bandwidth, not for links.

## Faults that tests found

- **Phones retried a full public member forever.** They wanted laptops as neighbors, and the only laptops were two
  contacts: 85 offers a minute among 42 idle members. Phones now take a public member's slot only below their target.
- **One contact cannot reveal a symmetric NAT.** The type comes from comparing two observers. With one, the device kept
  offering direct links, and others counted it as a reliable neighbor (14 of 400 random-fault seeds). It now acts as
  symmetric while its punches fail and a relay exists, and the retry delay for a peer doubles.
- **A member with only relayed links lost touch with its relays.** It then had no relay to offer and, after a rebind, no
  fresh address (25 of 1,000 seeds, 3 of them promise violations). It now keeps one connection to a public member.
- **A rebind that the link survives went unnoticed.** Real Linux NATs showed this and the simulator did not. Peers now
  repeat the observed address when it changes.
- **A contact that moved was lost to members that were not dialing contacts** (seed 746). The move is now gossiped.
- A review found that a failed invite blocked brokered offers between the same two for ten minutes, that a neighbor on
  the same LAN could make a laptop believe it was public, and that one member could fill a broker's queue to another.
- **A joiner retried stale proposals forever** (1 of 12 seeds with 400 simultaneous joiners). Its contact's proposals had
  left, each `NO_ROUTE` was retried within a second, and each retry kept the signaling connection open, so it never joined
  afresh. The members that were still there had refused offers of low priority, and were avoided for 30 to 60 s although
  they would have taken one of high priority. Both are fixed; the longest isolation of those seeds is 8.25 s.

## Clustering: the comparison was wrong

After ten turnovers, clustering was five to nine times `degree / members`, the value of an Erdős-Rényi graph. To see what
the protocol contributes, I shuffled the final links by random swaps, keeping more and more constraints.
`experiment turnover --devices 3000`, simulated, one run, before phones walked less:

| Graph | Clustering |
| --- | --- |
| Erdős-Rényi | 0.0096 |
| The same degrees | 0.0330 |
| And each link's device classes and NAT types | 0.0341 |
| And each link's shared channels | 0.0530 |
| The real overlay | 0.0539 |

Uneven degrees (contacts have 95 links, phones 9) and channels explain it all in that run, so I changed nothing for it.
The experiment now prints the last two rows. On the final code (`c47a892`) with 5,000 devices they are 0.0417 and 0.0557,
so a quarter of the clustering there is the protocol's. The likely cause is the next section; I did not separate it from
the fleet size. It does not grow over the turnovers.

## Fewer walks

A walk costs five handshakes. Phones now walk only to replace triangles with other phones, and a full member no longer
replies to a walk, since it would refuse the link. Measured together, simulated, one run each, without posts:

| Workload | Walks | Offers | Median laptop's new links per minute | Clustering at the end (shuffled) |
| --- | --- | --- | --- | --- |
| `steady`, 6,000 devices, 100 channels, 240 s | 8,161 to 4,987 | 30,604 to 22,137 | 3.8 to 3.0 | 0.077 (0.080) to 0.084 (0.079) |
| 5,000 devices, 30 channels, until 30 s after a partition | 10,683 to 6,122 | 47,772 to 35,472 | 9.3 to 7.4 | 0.068 (0.046) to 0.082 (0.042) |

The price is clustering after a partition, until the phones have turned over. Walking less often in general (an interval of
4 s instead of 2 s, plus 30 handshake durations) failed the turnover test, at 1.3 times the shuffled graph.

New links grew from 1.0 to 6.5 a minute between 1,000 and 100,000 devices. The first row shows 3.8 at only 6,000 devices
with 100 channels, so I take the cause to be the channel count and not the fleet size: contacts cover few of the channels,
the first links come from searches and neighbors, and walks replace them. That was half right. The links belong to the cold start: the
default warm-up ends 30 s after the last device has joined, and with more channels the walks take longer than that. With
5,000 devices and 1% of the posts, simulated:

| Channels | Median laptop's new links per minute, warm-up 60 s | Warm-up 240 s | Walks, 60 s | Walks, 240 s |
| --- | --- | --- | --- | --- |
| 13 | 1.0 | 0.5 | 552 | 55 |
| 25 | 1.5 | 0.5 | 1,153 | 179 |

With a warm-up of 180 s, 20,000 devices make 0.5 (2.0 with the default), and 100,000 devices with 500 channels make 1.0.

## Handshakes under churn

`churn30 --devices 5000 --duration-s 200` with 1% of the posts, simulated, one run each. The offers include those of devices
that have lost their network.

| Change, each on top of the last | Offers | Longest isolation, s |
| --- | --- | --- |
| None | 29,067 | 3.4 |
| A joiner waits up to 100 ms for a second contact; a symmetric one does not search while it dials carriers | 28,125 | 2.9 |
| Three links in a channel for phones (not kept) | 24,785 | 3.2 |
| Walks of three hops instead of five | 20,074 | 3.5 |

- A phone behind a symmetric NAT, on its first start, sent nine direct offers 0.3 ms before the second contact revealed its
  NAT, and then walked to three search results while its carrier dials were under way.
- With all posts (2,000 devices, 300 s), the kept changes take the offers from 9,520 to 7,682. Three links for phones gave
  6,901, but a healthy live p99 of 354 ms against 237 ms, and in `steady` with 900 devices a median excess 11 ms higher
  (three seeds).
- Three hops raise the clustering after ten turnovers of 1,500 devices from 0.063 to 0.073. The shuffled graph's rises alike,
  from 0.071 to 0.082, and the mean path stays at 2.68. In the papers' experiment (10,000 nodes in one channel), the offers
  for each lasting link fall from 5.0 to 3.1, and the clustering doubles, from 0.0039 to 0.0077.
- Three hops made `TreeStabilityTest` miss its p95 of 500 ms by 5 ms, until an unrelated commit moved the timing. Its
  scenario (200 laptops that join one contact at once) on 24 seeds has a mean p95 of 450, 450 and 428 ms with three, four and
  five hops, and reaches 500 ms on 7, 6 and 3 seeds. The range is 290 to 593 ms, so the difference is about one standard error.
  The thin churn run then had 26,191, 28,217 and 30,693 offers, and I kept three. I suspect that the spread comes from the
  root, which is chosen without regard to its access delay; I did not test that.
- 64,000 of the 70,000 contact dials get no reply. In a traced sample, nine in ten dials came from devices without a network.
  I left them: the same eagerness finds the last live contacts after a mass failure.

## The join's round trips: not shortened

A phone has its first link 0.33 s after it starts (simulated, 70 ms round trips): the contact's QUIC handshake, the join,
the offer and answer through the contact (110 ms), and the link's handshake. Offers without a target, sent with the join
and addressed by the contact, would save one round trip: 70 ms of a 1.5 s excess. But a ticket would no longer be bound to
both identities from the start, and a new process does not know its NAT type before the first replies. I did not build it.

# A member whose own link collapses, and a contact that everyone dials

All figures are simulated.

## The slow hub

`hubs` drops laptops that follow all 50 channels to 0.5 Mbit/s: 205 kB/s of live traffic on a 62 kB/s link. At 20,000
devices that gave 8 isolations over 30 s, of up to 195 s. The figures below are from a reduction with two such hubs.

| Change, each on top of the last | Longest isolation |
| --- | --- |
| None | 57 s; 1,119 offers from one hub |
| Detect congestion from links that fall silent and resume; 12 s leases; fewer offers | 60 s; 335 offers |
| 12 s handshakes | 68 s; 166 offers |
| The data plane stops recruiting replicas and repeating its acknowledgement requests | 36.5 s |
| Shed links down to three in each channel | 33 s |
| Do not count a congested neighbor as coverage, or use it as a broker | 33 to 37.5 s on three seeds |
| Neighbors stop pushing to a peer that is silent or congested, and the hub stops taking pushes | 14 to 20 s on three seeds |
| The same, with the data plane's own detection of saturation in place of the membership's | 13 to 16 s |

My first guess was that replacing links used up the bandwidth. Fewer offers changed nothing, and the longer lease made it
worse, because expiry had been the only thing that discarded a neighbor's queue. The trace showed the cause: each of
about 50 parents had queued pushes, none near its 256 KiB limit, and together they kept the downlink full for about 30 s,
so that few heartbeats got through. A limit for each link cannot protect a link that they all share. The middle rows
are measured alone below.

The reduction had only cone hubs, and at 20,000 devices the two slowed hubs behind symmetric NATs still never recovered.
Such a hub dialed carriers for all 50 channels at once, 14.5 dials a second, and each reply listed up to six contacts and
six members for every channel. With at most 14 dials under way (4 when congested), replies of about 30 entries, and
uncovered channels served first, its dials fell from 1,961 to 196 and its isolation from 132 s (the rest of the run) to
14 and 16 s on two seeds. The three changes were measured only together. With them, `hubs` at 20,000 devices has no
violation (seed 3, commit `4b00397`).

## Each step alone

A new reduction: 300 laptops (100 public) with three of 50 channels each, 200 posts/s, and four hubs (two behind symmetric
NATs) that drop to 0.5 Mbit/s. Heartbeats are 2 s apart. Each row disables only what it names. Seeds 1 to 3.

| Disabled | Longest isolation, s | Offers |
| --- | --- | --- |
| Nothing | 12.0, 2.75, 13.5 | 5,112, 4,801, 4,941 |
| The detection, and so everything below | 74.0, 73.25, 74.5 (to the end of the run) | 7,857, 7,351, 7,635 |
| The 12 s lease | 12.5, 10.75, 11.5 | 4,546, 4,348, 4,902 |
| The 12 s handshakes | 12.0, 2.75, 13.75 | 4,903, 4,366, 4,797 |
| Fewer offers and dials | 14.75, 0, 11.5 | 4,912, 4,493, 4,337 |
| Shedding links | 14.5, 15.5, 11.0 | 4,408, 4,060, 4,499 |
| Not counting a congested neighbor | 16.25, 6.5, 19.5 | 4,532, 4,371, 4,503 |
| The handshakes and fewer offers | 7.25, 2.75, 12.0 | 5,115, 4,673, 4,640 |
| Those two and the lease | 16.75, 23.5, 33.0 | 5,168, 4,981, 5,294 |

The long handshakes and the limits on offers were removed, and later restored (see the next section). The lease looked just as useless alone, and removing all three
would have broken promise 4, so it stays. `SlowHubTest` is a smaller copy of this reduction.

Congestion is still detected twice, by `CongestionDetector` and by the data plane's `AccessLinkMonitor`. The first counts
silences and the second reads round trips. I did not try to let the second one drive the membership.

## The reduction misled

`hubs --devices 20000 --seed 3`, simulated, one run each. The slowdown lasts 400 s there.

| Version | Isolations over 30 s | Longest, s | Worst hub's offers | Of which timed out |
| --- | --- | --- | --- | --- |
| Heartbeats every second, all measures | 0 | 20.8 | | |
| Without long handshakes and limits on offers (`66210af`) | 7 | 56.5 | 2,303 | 1,140 |
| Both restored, and 6 resumptions instead of 12 prolong a congestion period | 1 | 32.75 | 784 | 238 |

The last row's changes were measured only together. I guessed that the remaining violation came from a congestion period
that had lapsed. The trace shows otherwise: the hub (d11432, symmetric) is congested throughout, loses 5 to 15 links and
dials about 20 contacts every 10 s. Channel c06 regains a link within 11 s, so the 32.75 s must be a chain of gaps in several
channels. Why it loses those links in spite of the 12 s lease is open. So is which of the other changes since the first row,
such as the slower heartbeats or the data plane's pulling, costs the 12 s.

## The cause: half a minute of backlog

A third reduction, cut from `hubs --devices 20000 --seed 3`: its 200 public members, 150 other laptops, the five slowed hubs
(three made symmetric), all posts, and the history with its up to 1,150 authors in a channel. The earlier ones had three
authors in a channel, so their digests cost nothing. The unchanged code gives 17 to 25 s on five seeds.

Frame counts had hidden the cause, because they show only what arrives. I counted the bytes offered to a hub's downlink of
62 kB/s: 300 to 900 kB/s for 30 s, of which 85% were dropped. In the 4 to 7 s before a hub announced its congestion, about
50 parents had each handed a window of pushes to their transport, which cannot take them back. At that loss a connection's
retransmissions back off beyond any 12 s lease. Each lost link was replaced, and each replacement fetched up to 15 kB of
heads for each shared channel, so the backlog never drained.

Longest isolation on seeds 1, 2 and 5, in seconds, with one change disabled. A maximum of so few periods is noisy, so the
last column sums the fleet's expired leases over the three.

| Disabled | Longest isolation | Leases expired |
| --- | --- | --- |
| Nothing | 12.25, 1.5, 7.5 | 1,139 |
| The 20 s lease on every link of a hub, before anybody knows of the congestion | 8.75, 11.25, 15.75 | 1,590 |
| Detection from the share of unresponsive links, passed from the data plane to the membership | 14.5, 12.25, 11.0 | 1,432 |
| Announcements to a congested hub every 6 s | 12.5, 22.75, 3.75 | 1,112 |
| `RepairPacer` | 8.5, 1.5, 6.25 | 1,156 |
| Only its pause while links are silent | 11.25, 1.5, 6.25 | 1,155 |
| The 15 s leader timeout | 10.75, 0, 0 | 1,157 |
| 60 s before a comparison is repeated | 10.75, 3.0, 2.0 | 1,161 |
| Shedding counts only dependable links | 12.25, 1.25, 7.5 | 1,149 |
| Ignoring the data plane's requests for links | 12.25, 0, 7.75 | 1,143 |
| Walks avoid congested members | 11.25, 0, 0 | 1,193 |
| Joins without proposals | The same as the first row | 1,139 |

The first three changes remove the isolation. None of the other eight shows a gain alone, and without all of them the
isolation is no longer (0 to 8.75 s on five seeds). They stay because the hubs' own posts then wait: 429 `unsaved_post`
warnings instead of 16. Joins without proposals never occur in this reduction, where every contact is a neighbor's
neighbor, and I did not measure them alone at 20,000 devices.

With all changes, the full `hubs --devices 20000 --seed 3` (`4f486ae`) has no violation and a longest isolation of 1.3 s
instead of 32.75 s. Its slowest save takes 67 s instead of 298 s. Other seeds ran only as the reduction, where the longest
isolation on seeds 1 to 5 was 12.25, 1.5, 0, 1.5 and 7.5 s, before the dormant state was completed.

What failed:

- The long lease with the longer leader timeout and a target of two links in a channel, but without the earlier detection
  and the fewer announcements: 2.75 to 10.25 s on five seeds, and I took it for solved. With the same authors renamed, one
  seed gave 24.5 s.
- Closing silent links early to discard their backlog, wherever the channel had a responsive one: 11.25, 5.75, 0, 3.75 and
  13.0 s against 12.25, 1.5, 0, 1.5 and 7.5 s, and 62 unsaved posts against 16. Removed.
- A long lease alone makes a dead hub count for 20 s. A second reader measured small crews' saves of 20.7 s instead of 4.7 s.
  Hence the dormant state, which the trees, the recruiter and the planner all skip.

One of these runs had a `half_done` of 33 s: a hub reported a link to a contact that did not. My reading is that its
`LINK_OPEN` was held up until the ticket had expired, while the heartbeats of the contact's signaling connection renewed the
lease. Dropping that frame in a test shows the same state. The peer's first view update now confirms such a link.

## Three contacts for 20,000 devices

5,100 joiners redialed every 1.3 s, and each contact refused all of them forever: 187,527 refusals and no admission.
Refused connections counted against the limit that caused the refusal. Now only admitted ones count, a refused one is
closed by the contact, the retry delay grows with the backlog, and a silent contact gets one dial at a time.
A test admits 1,200 simultaneous joiners through one contact within 30 s. Three contacts still cannot carry that fleet's
members behind symmetric NATs: each has room for 192.

Repeated in full on `3b36c2c` (`steady --devices 20000 --duration-s 120 --public-percent 0.01`): 569 isolations over 30 s,
565 of them behind symmetric NATs, and about 800 members isolated at any time. 337 returns behind cone NATs finish, with an
excess of 10.2 s (p50) and 34.3 s (p99), and none behind a symmetric one. All three uplinks are full. The brokers refuse
642,522 offers, since refused members keep retrying. There are also 4 `incomplete_after_60_s` and one `half_done`: a laptop
had handshakes pending for 60 s. I took them for its own overlapping retries, which was wrong.

`steady --devices 5000 --duration-s 120 --public-percent 0.01 --symmetric-percent 70` reproduces it. The laptop was the
*target*, of 2.5 offers a second from members behind symmetric NATs. Each had asked a relay and sent its offer at the same
time. The full relay refused, the offerer gave up and tried again, and the target kept a slot and punched for 6 s. Now the
end that the relay refuses tells the other and avoids that relay, and busy brokers delay offers of low priority. Measured
together, and with that hour's changes to catch-up:

| | `half_done` | Isolations over 30 s | Offers | Refused by brokers | Timed out |
| --- | --- | --- | --- | --- | --- |
| Before | 1 | 138 | 838,066 | 608,487 | 58,422 |
| After | 0 | 54 | 612,318 | 374,194 | 106,914 |

More offers time out now; I did not trace why. `TicketTest` isolates the first change: with a full relay, the target had a
ticket pending in all 300 samples before, and has one in under 30 now.

## The NAT type after a rebind

On real machines, 2 of about 25 devices that rebound had handshakes timing out for five minutes. We did not reproduce
it. Reading found two possible causes, and both are fixed: one comparison between an old and a new port could mark a cone
device as symmetric until two fresh observers came, and a new external address on a private network was ignored. The
type is now recomputed from all live observations at each tick.

# Heartbeats, and what the membership does when processes starve

All figures are simulated and from one run, unless they say otherwise. *Thin* workloads keep 1% of the posts and no history.

## Half of the packets were heartbeats

On one-core machines, CPU time follows packets and wake-ups. I counted the packets that each kind of device sends per
second in `steady` with 1,000 devices. The simulator sends each lane in its own packet, so a heartbeat and its
announcements count twice here and once on a real link. The phones' mean includes catch-up and phones without a network.

| Packets per second | Laptop, 1 s | Laptop, 2 s | Phone, 1 s | Phone, 2 s | Contact, 1 s | Contact, 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| Heartbeats | 17.3 | 8.5 | 5.1 | 2.6 | 56.4 | 29.4 |
| Announcements and statuses | 14.5 | 7.9 | 4.3 | 2.3 | 37.6 | 22.3 |
| Pushes | 16.9 | 16.9 | 0.2 | 0.2 | 77.7 | 77.5 |
| Acknowledgements | 45.0 | 29.6 | 26.0 | 21.5 | 104.2 | 63.3 |
| Shuffles and replies to walks | 0.3 | 0.3 | under 0.1 | under 0.1 | 0.7 | 0.7 |
| All | 97.4 | 66.6 | 36.9 | 27.7 | 287.2 | 203.8 |

The protocol's timers fire under two times a second: there already was one tick for all links.

| Option | Verdict |
| --- | --- |
| No heartbeat on a link that has just carried a frame | Not built. Most links are lazy and carry only announcements, which leave with the heartbeat anyway. |
| Answer a heartbeat at once, in the packet of its acknowledgement | Not built. Three packets instead of four (calculated), but each link needs its own phase. |
| A period of 2 s | Chosen. Two packets instead of four. |

Heartbeats travel on a reliable stream, so a lease needs a margin for retransmissions, not a count of missed beats. A peer
is now unresponsive after 3.2 s instead of 2.5 s, and dropped after 5 s instead of 4 s. The cost is that a child hears
later from its lazy links that its parent has died:

| | 1 s | 2 s |
| --- | --- | --- |
| `steady`, live p99 | 172 ms | 175 ms |
| `churn30`, live p99 in the churn phase (target 1,500 ms) | 782 ms | 938 ms |
| Four collapsing hubs, healthy live p99 | 700 ms | 1,036 ms |
| Thin `phases`, 2,000 devices, longest isolation | 6.75 s | 7.75 s |
| `churn30`, IP bytes per live payload byte | 1.84 | 1.68 |

A side effect: a dead leader's last counter now reaches members up to 3 s apart, and each that expired it early took itself
for an island. Merges in thin `churn30` went from 11 to 59. My first guess, that contacts passed on a stale leader of the
membership, was wrong (60 merges). They were channel leaders. A member now gives up a silent leader as soon as a neighbor
has, which leaves 10.

## The 25 s isolation on 100 real machines

It was not the overlay. In that report the longest isolation after a fault is 6.5 s; the long ones are joins, whose clock
starts before the process does, and process start took up to 21.1 s on a saturated core.

I modelled slow machines with a private patch of the simulator: a start of 3 s, every process stalled half of the time in
random spells, and the first packet from a device to each machine delayed by up to 3 s. With spells of 200 ms on average,
thin `phases` with 20,000 devices had a longest isolation of 11.75 s, and one violation of promise 2: a phone whose 60 s
ended 7.7 s after the heal. That was before channel leaders probed contacts (islands.md).

## Overload made more work

On 300 real machines, a burst of churn multiplied punch failures and relays by nine. Spells of 750 ms reproduce it in thin
`churn30` with 3,000 devices over 150 s. The model has no feedback from work to slowness, so it only counts the work.

| Variant, each on top of the last | Offers | Relays opened | Links released | Walks | False congestion periods |
| --- | --- | --- | --- | --- | --- |
| No stalls, for comparison | 15,447 | 157 | 1,064 | 1,469 | 0 |
| Stalls | 95,105 | 11,322 | 26,942 | 6,457 | 411 |
| Timeouts and a pause of walks follow the duration of handshakes; no relay while a punched link works | 71,995 | 7,123 | 25,641 | 1,732 | 319 |
| An unresponsive link is not replaced before its lease ends | 71,395 | 6,697 | 24,087 | 1,703 | 350 |
| A dial's due time follows that duration too | 67,041 | 6,614 | 23,475 | 1,782 | 303 |
| Congestion needs 16 resumptions instead of 6 | 46,814 | 4,900 | 12,519 | 2,188 | 24 |
| Chosen: 12 resumptions, unresponsive links replaced at once, no pause below 400 ms | 66,695 | 6,234 | 19,631 | 4,156 | 15 |

The best row is not the chosen one. With it, the reduction with collapsing hubs (congested-members.md) had a save p99 of
3.0 s instead of 0.3 s, and isolations of up to 20.5 s. Going back on the three points together restored 0.3 s and 7.5 s; I
suspect the late replacement of links, and did not separate them. So starved processes still cause four times the offers
of healthy ones.

The measured duration is capped at 2 s and expires after a minute, because only successes lower it, and the pause of walks
removes most of those. That came after the table.

A wrong turn: I capped an attempt's due time at 3 s, fearing that a real connection's first round-trip sample includes the
wait for a route. On links with a round trip of 1.2 s healthy handshakes then became overdue. The cap is gone.

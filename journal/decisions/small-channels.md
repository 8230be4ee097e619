# Many small channels: more replicas, fewer links, and only shared channels on the wire

## The problem

In `direct-channels` (300 devices, simulated) a phone received 241 KB/s and sent 143. View updates were 310 KB/s of that, and greetings 22. Laptops had 64 replica slots for about
170 channels each, so they evicted replicas that recruited again, and each change sent whole channel lists over two hops. 30 simulated seconds took five minutes.

## The decision

- **Slots.** A laptop carries up to 512 replicas, within its 4 GiB. Only a waiting post evicts one, or any request against a recruiter with over half of the slots.
- **One recruiter.** The channel's root fills a shortage, and the others wait 45 s longer. A phone so uploads a history once. Neighbors that share the most channels are asked first,
  so that a phone's channels have the same few laptops.
- **Projection.** Of a member with more than 8 channels, views, tickets, referrals and walks have only the channels that matter to the receiver. A view has at most 8 unrelated
  members, except among laptops. A laptop with more than 32 channels tells a phone only the shared ones, unless the phone has archives to offer. Later greetings are deltas.
- **One link.** A member with more than 8 channels keeps one link to a laptop in each channel in which it knows fewer than 7 laptops; laptops keep two. A post asks for three.
  It starts no walk there, and first tries one of the directory's entries.
- **Idle links.** Such a phone keeps no fast link for a [covered channel](covered-channels.md), and sends no counters that only make routes redundant.
- A contact with more than 64 channels lists none in its record, which otherwise spread through the fleet at each new replica.
- `ActiveView` indexes its links by channel. Scanning them was 63% of the simulation's CPU time.

## Steps

A phone's IP bytes a second, in and out. Simulated, one seed for each workload. Each row includes those above it; the changes within a row were not measured alone.

| Step | Workload | In | Out |
| --- | --- | --- | --- |
| Before | 300 devices, 0 to 60 s | 241,027 | 142,898 |
| Covered channels, slots and projection | 300 devices, the last 30 s of the warm-up (before: 110,900 in) | 6,583 | 12,690 |
| One link, one recruiter | The same period | 3,026 | |
| | 300 devices, 0 to 120 s | 1,227 | 1,535 |
| | 1,000 devices, 0 to 120 s | 1,504 | 1,832 |
| | 300 devices, 240 s, a third of the laptops vanish | 1,579 | 2,795 |
| Idle links, contact records, aligned heartbeats | The same | 1,394 | 2,418 |

No run after the change had a violation.

## Routes of a phone

A returning phone advertised each channel on each link two or three times, although no laptop would graft it. It now tells a laptop only if that has no cheaper route, and its parent once it accepts batches.
The frames of a simulated reconnect with 50 channels fell from 87 and 90 KB to 77 (two seeds). A laptop that loses its own route needs one more round trip to use the phone's.

## Not built

Archives in place of idle replicas. A returning follower visits every archive once, so it would link to three laptops for each channel instead of one. That gains only if the
directory can tell it that an archive has nothing new, which needs versions in queries and incremental registration. Carried replicas keep every rule of `caughtUp` as it is.

## Costs

- The longest isolation after the laptops vanished rose from 8 to 15 s, since an idle link's loss takes up to 19 s to notice.
- The first post in an idle channel needs two more links, so it is saved about half a second later.
- A laptop with 170 replicas uses 4 to 8 KB/s, and keeps those logs open.
- Without a laptop as the root, a shortage is filled 45 s later.

**Tests.** `DirectChannelsTest` and `IdleCostTest`; each case failed before the change.

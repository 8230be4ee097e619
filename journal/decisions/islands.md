# Finding islands: from floods to a rendezvous

## Problem

Promise 4 counts a member as isolated when it is cut off from the other followers of one channel, and it must hold with
every contact dead. Two parts of a channel can be far apart in the membership, and neither knows that the other exists.

## Options

1. **Gossip a table of all channels' leaders.** Not built. At 50 channels and 12 links it is about 1.7 kB/s for a phone
   (calculated), and it grows with the number of channels.
2. **A rendezvous at contacts, by hash of the channel.** Not built. It fails with the contacts, so a second mechanism
   would be needed anyway.
3. **Flood a search on election, on a membership merge, and when a member has no link in its channel.** Built first, as
   the starting design suggested; it is in the baseline. I reckoned that elections are rare. That is true of 50 large
   channels, where it passed every test, and false of crews of two, where every return is a search.
4. **A rendezvous at the membership's leader.** The leader election exists already, so one more byte in each heartbeat
   gives every member a next hop towards the leader. Channel leaders register there and get routes to one another.

## Numbers

Simulated, 60 s, one run each, every channel a crew of two.

| | Devices, channels | Search traffic | Violations |
| --- | --- | --- | --- |
| Flood | 500, 250 | 3.3 kB/s per device | none |
| Flood | 2,000, 1,000 | 29 kB/s per device | 10 isolated over 30 s, and 21 false `caughtUp` reports |
| Rendezvous | 2,000, 1,000 | 20,481 frames and 0.95 MB in all | none; longest isolation 8.75 s |

Four times the fleet gave nine times the flood traffic per device. Past the forwarding limit, searches were dropped, and silence
looked the same as "nobody else follows this channel". The rendezvous answers explicitly, so a lost search is repeated and
is no longer taken as an answer. Even in `steady` at 20,000 devices the floods had been 13 million of 260 million frames.

## What it costs

The leader handles one search per channel every 12 s. Each neighbor forwards at most 300 a second, so I expect the limit
near 10,000 channels; that was not measured. A dead leader delays merges by its 5 s timeout and a new registration. A
route at the rendezvous may be up to 12 s old, which is why both sides keep searching.

## After a partition

On real machines, returning phones needed 17 to 19 s after the contacts came back, and I expected slow joins. In the
simulated run of the same workload (`faults`, 900 devices, seed 31) those phones had a link 0.7 to 1.3 s after the
contacts' return, and then shared the public uplinks for 12 to 14 s. The membership had two smaller delays of its own.

- **Gaps between dials.** A silent contact was dialed for 6 s and then left alone for up to 9 s, which matters with few
  contacts. Dials now follow each other, four at a time, which is also fewer: 130,434 to 71,290 in `phases` with 2,000
  devices, where phones that have lost their network keep dialing.
- **Channels merged only through the rendezvous**, after the membership had merged, and by a walk. A channel's leader now
  also probes contacts that carry the channel. With 5,000 devices and 30 channels, the median isolation fell from 2.75 s
  to 1.0 s, and isolations above 3 s after the heal from 92 to none. It costs 28% more dials in that run (5,724 to
  7,317). The walks changed in the same build.

## When 95% fail at once

A member knew at most 64 of 100 contacts, and 2.4% of the survivors never found one of the four that were left. A laptop
on standby now receives up to 128. Replies to joiners stay short, because they are on the critical path. With 10,000 nodes,
seeds 1 to 4 heal after 22.8, 23.5, 19.5 and 24.0 s. Dialing 100 addresses takes 19 s (calculated). A fleet with far more
than 128 contacts and only a handful of survivors would still miss the promise.

## Two elections

The broadcast tree elects its own root. One election cannot serve both: the root must step down when it is congested and
needs path vectors, while a change of the channel's leader starts searches and comparisons.

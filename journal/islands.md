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

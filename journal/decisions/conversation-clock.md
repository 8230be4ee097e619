# Conversation order under wrong clocks

## Problem

A phone whose clock was an hour ahead posted once. For the next hour the channel's hybrid logical clock was a counter, so a post
that was written offline sorted before 200 older ones. Two rules conflict here: a reply sorts after what its author had seen, and
one wrong clock may move only its own author's messages.

## Options

All but the last two were rejected on paper.

| Option | Why not |
| --- | --- |
| Ignore a clock that is ahead | Replies sort before their cause, and the message stays on top. |
| Keep the clock and let timestamps decide | Each skew of a few milliseconds between correct authors adds one, and the counter is back. |
| Inherit `clock - timestamp` from the newest message | A slow author shows a large offset, the others adopt it, and it doubles with each exchange. |
| Advance a clock that is ahead by the time since it was seen | Orders those who have seen it, but the channel never returns to wall time. |
| The same at half speed | Chosen. All devices that have seen it follow one line, and wall time overtakes it. |
| The author takes the median of its neighbors' clocks | Chosen as well. It alone helps a device that went offline before the wrong post. |

The median needs two neighbors that agree. An author that has had fewer since its start still signs its wrong clock, and then only
the half-speed rule applies. The samples are kept against the monotonic clock, so they survive a step back of the own clock. A step
forward may be a suspension, where that clock has stood still, so it drops them until the neighbors have answered again. My first
version dropped them at the tick that detects a resumption. The random histories found a post 0.3 s after a wake-up that sorted days
back, and samples that outvoted a clock which the whole fleet had corrected. Each use now checks for a step, and a step is announced.

## Messages of 0.1.0

They have no clock, and sorted by sequence number, which put the only reply among the oldest of 60 reports. Their index rows now
carry the delivery offset. Reading them by offset instead would have needed no rebuild, but has to scan all later messages to find
the last one. An index with the former rows is recognized by one seek in each run, and rebuilt.

## An unfollowed channel in the author's order

The order across channels was stored once a second, and rebuilt from the logs of the followed channels. A kill within a second of
an unfollow lost that channel's last post from it. Storing the order with each post costs a write of all channels and a second
file sync. A flush at the unfollow races with the file of followed channels. Now a channel is marked in the sync of its first
post, and the first post of the next process opens the marked logs.

## Left: dependencies grow with the author's channels

A post names each channel that has advanced since the author's previous post in its own. Naming only the previous post would be
constant, but a reader of channels A and C learns nothing from a name in B, which it does not follow. For posts spread at random
over N channels, a post must tell about half of N apart, or the reader must wait for a comparison in every channel. The 13 bytes
for each name could shrink, with a new message format.

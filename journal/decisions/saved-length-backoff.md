# Saved lengths without pairs of channels

## The problem

A stress test posted in 500 channels. `naming-channels` stored 8 bytes for each pair of channels with unsaved posts. Above 1 MiB, posts got 400 although
they were stored, and the node never started again. Each save also made every naming channel sign a statement.

## The decision

`LengthPublisher` stores only the set of naming channels. After a restart, each publishes the lengths of all others.

A statement is prompt in the channel with the newest post that awaits the length, and in a channel that awaits no further length. Otherwise it waits 1 s for
each awaited channel, doubled with each statement since that channel's last post. An author of two channels has the earlier timing.

Three other costs of a post grew with pairs, and are now lookups: a writer by its alias, a dependency's timestamp, and the private barriers.

| | Before | After |
| --- | --- | --- |
| Statements for 30 posts in 30 channels, saved 2 s apart (simulated) | 435 | 109 |
| Two offline posts in each of 500 channels | 400 from post 512; no start | All accepted; starts |
| 8,000 posts in 20 s over 500 channels, four cores | 3,100 unsaved after 67 s (the stress test) | Delivered after 24 s |
| The author's traffic for a post in each of 100 open channels | 7.1 KB | 7.0 KB |
| The same in 100 private channels with recruited holders | 31.1, 36.3 KB | 35.7, 44.5 KB |

All but the first row are single runs of real processes on a shared machine. The changes were not measured separately.

## What failed

The private case misses its limit of 20 KB, and both runs were worse than before. The guess that statements of saved lengths dominate it was not confirmed.
The open case has the same dependencies, and 10 private channels already cost 17.9 KB. During the 100 posts the author sent 8,481 digest heads, 76 grafts and 52
searches (6,375, 81 and 43 before). The bytes were not broken down by frame.

## Cost

While a channel backs off, only the newest naming channel has the length. An author that loses its store then, and recovers neither that channel nor the
post, can release a saved post. Before, that window was 1 s in every channel.

Rejected, by reasoning: a device-wide rate limit, under which slow saves still cost a statement for each pair; and publishing only the final lengths,
where one channel that is never saved suppresses all others.

That cost was a loss of a guarantee. [One statement for all naming channels](shared-saved-lengths.md) has replaced the backoff.

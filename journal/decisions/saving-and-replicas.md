# Saving, replicas and an author's own feed

## Acknowledgements name exact positions

A cumulative acknowledgement is shorter, but after a fork it no longer says which branch it covers. Exact positions cost
14 bytes a post and are plainly right. An acknowledgement is dropped when its link goes down, because the holder may
return with another disk. In a simulated burst of 5,000 posts, repeating 1,024 positions to every peer each second took a
tenth of the author's uplink, so large backlogs repeat only every 4 s.

## Bursts

Posts that share a sync are appended and pushed as one range, with one signature check for each receiver. With 64 KB
posts the author then outran the 256 KiB limit of its live lanes, and each post waited for a retry: 135 to 206 saved a
second on loopback (`baltic bench api --payload-bytes 65536`, real processes, loaded machine). Sending the hold requests
in spite of a full lane gave 182 to 255. Waiting up to 250 ms for the holders' queues gave 394 in one run, and is used.

## Retiring without losing a message

| Option | Outcome |
| --- | --- |
| Carry a channel for ever | Safe, but unfollowing would save no traffic. |
| Drop it once three others hold the log | The first version. A review showed that it breaks the promise that one holder suffices. |
| Wake on a search for the channel | Written, then removed: searches stopped flooding, so a retired holder no longer sees them. |
| Wake after connecting and every 4 to 6 minutes, fetch nothing, and repeat the handover | Chosen. |

An audit on real processes then emptied every other disk while a retired holder stayed online: in 3 of 3 runs, about 2,400
messages were still missing after 64 s. Waking every 30 s would cost handshakes and digests for each retired channel, for
ever. Instead the holder sends 8 heads and its message count to neighbors that carry the channel, with the heartbeat. Only
without such a neighbor does it wake every 25 s. 

The sample left a delay of up to 6 minutes when the other holders lost a feed outside it and new posts made up the count.
A follower that joined meanwhile lacked a saved message whose holder was online, which breaks promise 2. Now each probe has
a quarter of the heads, so four probes, 6 s apart, cover them all. By calculation that is 235 B/s to each carrying neighbor for
400 authors, against 20 B/s. Sending the vector once for each link would be cheaper, but the neighbor would have to keep it, to notice
damage of its own. That was not built.

## When to recruit

A replica fetches the whole history, so recruiting in a large channel is costly, and it happens exactly when the
recruiter's own link is in trouble. Waiting 15 s in channels with three laptops made crews of two wait that long for 5% of
their posts (simulated save p99 15.7 s), as their own replicas counted. With five laptops as the mark of a large channel
it is 2.6 s. The device-wide budget is in broadcast-tree.md.

## Avoiding forks

Each rule came from a random-fault seed or a review:

- One peer that is itself behind says nothing about the own feed. Posts wait for a peer that is caught up, for a
  conclusive search, or for 10 s.
- An author whose log has lost own messages waits for them without a timeout, and stores that fact (see below).
- For own messages that only a peer's digest has shown, it waits 5 minutes of online time. Digests are unsigned, so one
  false head would otherwise block the author for ever.
- After a fork it extends the branch that its own disk began, not the longest. Otherwise two posts of one process could be
  delivered in the wrong order.
- A known post id with another payload is published, and not reported as saved.

## An author that has lost its own messages

At first it waited 5 minutes, and only in memory. Both limits break promise 3, which allows a fork only if the author
"could not know": readers get the new post before the lost ones. Holders that are offline for a night are ordinary, and so
is a restart. Seed 51751 (damage, a kill 17 s later, a fork) gave `order` and `duplicate`.

Order without gaps and progress cannot both be had while the lost messages are out of reach, and only the first is
promised. So the author waits. My first plan kept the knowledge in memory, so that a restart would be the way out when every
copy is gone; seed 51751 appeared minutes later and ruled that out. Clearing it on an unfollow
would let an ordinary call break the order, and an empty store would destroy unsaved posts. The way out is to delete the
store's `state` file.

The first version wrote its watermark only when the log fell below it, which missed a segment that is lost while the node is
stopped. It is now also written after saves, at most once a second and after the save has been reported.

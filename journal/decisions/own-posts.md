# What an author knows of its own posts

Testers showed seven faults with two causes. Tags were treated as unique although one idempotency key repeats them across channels.
And what an author knew of its posts was in side tables (`HolderTable`, the auditor's values in `state`), which eviction or the loss of a file empties.

The rule is now that the tags in one header are distinct, and that an author derives the state of its posts from its log and its tombstones.

## Distinct tags

| Option | Result |
| --- | --- |
| Compare (channel, tag) | Not enough: three lists in the header's extension have tags without channels. Kept for the drafts of earlier releases. |
| Hash the channel into the tag | Not built: 0.2.0 computes the tags of the messages that it holds. |
| A strictly increasing timestamp | Not built: above 1,000 posts/s it runs away from the clock. |
| A set of recent tags | Not built: a restart or a step of the clock empties it. |
| Advance the timestamp while the tag equals one that the post names | Chosen. Of two posts in one header, the later has named the earlier, so this needs no stored state. |

The first guess was that this suffices. But a successor could then have a lower timestamp than its predecessor, and `Dependency.isBelow` compares with the timestamp of a floor.
So a feed keeps its lead until the clock reaches it. After 50 keys in three channels within one millisecond, the lead is 2 ms.

## Dependencies below a floor

The design was to release every dependency that the log lacks. Reading the code showed a wrong order in that: a header that is fetched again, as after damage, can name a post that
this process has signed and evicted. Its release would stop at the process's first post, below the real one. So tombstones got the tag, which makes the
answer exact for all that this build has pruned. The remaining posts precede the process, and its bound is safe for them unless the feed has forked.

## Restored drafts

| Option | Result |
| --- | --- |
| Let readers break the cycle at another message | Not built: it only moves the wrong order to another pair of posts. |
| Fork if the draft's timestamp is older than the feed's head | Not built: with a slow clock, a new draft would omit its saved predecessors. |
| Fork before the first message that provably follows the draft | Chosen. |

## A saved post whose predecessor is unsent

`scripts/bugs/order/saved_post_waits_for_unsent_predecessor.py` stays open. A trial signed a post only once the posts that it names were saved.

| In the protocol's fake fleet, virtual time | Without | With the trial |
| --- | --- | --- |
| Saving 200 posts that alternate between two channels | 40 ms | 7,010 ms |
| Failures among the 74 cases of `PostOrderTest` and `RecoveredOrderTest` | 0 | 16 |

Most of those cases only need a saved successor of an unsaved post. The cost that decided is that one channel without holders, a key or a readable log
would keep every later post of the device on its own disk, which turns a stall into a loss. Delaying only the report was not built: `saved` would then be
withheld for ever in the same cases, although the post has its three holders. An app that needs all its posts delivered closes after `syncChannels`.

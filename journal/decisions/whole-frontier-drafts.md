# A draft names the last post of every other channel

## The problem

A draft stored only the channels that had advanced since its predecessor, and only `state` recorded the last post of a closed channel. A damaged
draft or a lost `state` therefore lost order, and `UnreadHeads` guessed after 10 s. Headers repeated at most 32 dependencies, so a reader with
`since` misordered an author of 34 channels. Three scripts and three JUnit tests showed this.

## The decision

A draft names the last post of every other channel, or the post is refused. Signing turns what the predecessor names into inherited dependencies.

- `PostOrder` is in `state` and in the outbox, where it precedes the removal of a saved post. Without the outbox's copy, the channels whose record may
  be stale are *unknown* until their logs are read. That set is stored, and posts are refused meanwhile.
- `DraftStore` lets drafts store their difference from a shared frontier, which is in both files under its hash. It shares a new one once the
  differences have cost as much as two copies. Frontiers of under 4 dependencies are not shared.
- Drafts of earlier formats get their predecessors' dependencies when their channel opens.
- `RecoveredDependencies` takes a recovered header's whole saved frontier: inherited dependencies, every branch, and closed channels within a saved length.

## Header sizes

Encoded bytes in `FakeFleet` (simulated, short sequence numbers and ages). The first three columns are the eighth of consecutive posts, with all other channels saved.

| Other channels | Draft, whole frontier | Draft, shared | Signed | Signed, after an unsaved post in each |
| --- | --- | --- | --- | --- |
| 1 | 32 | 32 | 40 | 43 |
| 2 | 53 | 53 | 60 | 69 |
| 9 | 201 | 17 | 202 | 252 |
| 33 | 700 | 17 | 681 | 874 |
| 99 | 1,624 | 17 | 1,552 | 2,261 |
| 499 | 7,595 | 17 | 6,816 | 11,032 |

The signed column is the cost: above 33 channels such a post used to repeat nothing. Repeating the frontier only at the ends of a range would
shrink bursts. It was not tried, because floors inside a range need it.

## Other options

| Option | Outcome |
| --- | --- |
| A whole frontier in each draft (aeceeb70) | Correct, with the first column's sizes: at 500 channels the outbox holds under 4,400 posts (calculated). |
| Deduplication inside `DiskOutbox` | By reasoning: the writers would still hold every whole header in the heap. |
| Both copies in the outbox | By reasoning: one bad sector can cover adjacent blocks. |
| Refusal above 768 channels, which fit an extension | Unnecessary: a header whose extension is full names all directly, up to 1,792. |
| Recovered dependencies in `PostOrder` | By reasoning: drafts that were accepted before the header arrived would omit them. |

A wrong guess: that a device without posts always has the outbox's empty copy. Test fixtures wrote logs without any other file, which equals the
loss of both, so `IndexRebuildTest`'s first post waited for the rebuild.

## Upgrade

Real processes, one run each: offline posts on the old build, an upgrade, a kill, and then a follower's device stream.

| Build | Result |
| --- | --- |
| 4dfb187f, 500 channels, unable to start | 1,025 of 1,025 posts, in order, including the 514 that had got 400 |
| c5910364 and d823aec, 20 channels | 65 of 65, in order |
| 1ca26f4, 20 channels | 65 of 65, not in posting order: its drafts record none across channels |

## What remains

- A draft whose shared frontier is lost in both files is signed with its difference, and marked as incomplete.
- Damage to the newest copy of the order exposes an older one. With a lost `state` and an unreadable log too, a dependency is stale.
- Recovered dependencies are only in `state`. If two recovered headers name different branches of a closed channel, the higher one is followed.
- The rule does not reach three stalls. A recovered unsaved post counts as saved, since the opposite could release a saved one. Only the author can
  replace a dependency on a retry's draft. A stalled private post holds its successors in device streams.

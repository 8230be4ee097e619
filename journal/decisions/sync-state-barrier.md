# One sync state, with a fixed barrier

## Problem

There were two states and ten predicates, and `current` meant "at most 32 messages are due now". On a fast channel that
never holds: `caught_up_overdue` in two of five `burst` seeds. The same moving target made a busy application digest block
`caughtUp`. Paused followers and those with `since` reported `current` with an empty log, and were believed. A backlog whose
only source was its author left no evidence, so the state went from `behind` to `current` with 273 of 600 messages.

## The state machine

It takes a snapshot of the offered heads when the comparison is complete, and waits only for those. `CatchUpState` had 270
lines and 4 constants, and used 3 fields of `Announcer` and 3 methods of `MissingFeeds`. `SyncStateMachine` has 296 lines
and 4 constants. **It is not shorter.** Its first version had 320 lines and a rewrite 276; the last two rows of the table
below added the rest.

| Rule | What showed that it is needed |
| --- | --- |
| A seed must hold this device's history | `paused_followers`: no message, and `current` |
| Unverified heads delay `current` by 15 s, not five minutes | The promise says that they expire. A peer that can prove a backlog keeps the state `behind` without a timeout. |
| A flapping link does not renew those 15 s | 2 of 600 extended seeds were overdue by 3 and 4 s |
| More than 128 missing messages withdraw the claim, unless the gap has been steady for 10 s | See the first two mistakes |
| A source that has delivered and is lost is awaited, even beside a seed | An empty peer became current from the device, and then confirmed it: 195 of 500 messages |

An author's head is now evidence up to the sequence number that its status calls saved. Accepting any signed head of an
author would leave readers `behind` for ever after the loss of a disk with unsaved posts.

## Finding holders

| Option | Outcome |
| --- | --- |
| Ask for more links until a peer is a holder | Not built. With one holder among n followers it needs O(n) links. |
| Holders join a second scope, always | Not built. It doubles descriptors and elections for fleets that never pause. |
| Paused followers stop carrying the channel | Not built. It does nothing for `since` or a full disk. |
| A follower with `since` fetches the old history when asked to hold a message | Not built. It would deliver old messages after newer ones. |
| Only members next to a lesser carrier join the scope | Chosen. The membership connects it as it is, and it costs nothing without such carriers. |

An author among 30 followers with `since` and 4 other laptops saved after 9 to 17 s in the simulator, and after 4 to 5 s
once a peer without a status no longer counted as a holder: that count had made the channel look large.

## Mistakes

- I first dropped the threshold of 128 messages, and withdrew the claim only after 5 s or on verified messages. The audit on real
  processes then saw `caughtUp` beside a `missingCount` of 752.
- The next attempt tolerated twice the gap that existed on becoming current. The random test showed that one false head then
  set the tolerance to 2,000.
- Seed 602293 is a symmetric laptop that had used up its NAT mappings, and reached no carrier for 38 s. I made the state wait
  while a neighbor lists a carrier, and 15 s more. Dead carriers stay listed for up to 28 s, and 4 of 800 seeds became
  overdue; without the 15 s, 4 of 500. A faulty neighbor could also hold the state for ever. The wait is now the same 15 s as
  any other. The seed passes since the punch budget, not through this rule.
- Seed 700659 never became current: a device that disconnected as it resumed did not tell the data plane.

## What remains

Evidence of a backlog that retention has ended is erased by a peer's floor. If no online peer ever knew that feed, the channel
stays `behind` until `forget-backlog`. While an application's state keeps changing, a delta of less than half the maximum
counts as the last part, since a summary of hashes cannot tell a partial delta from a new change.

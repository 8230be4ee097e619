# Checking `caughtUp`, the device stream and faulty members

**Problem.** Release 0.1.0 passed 2,000 random seeds, and still said `caughtUp` without its backlog (W1 to W3), reordered an
author across forks and channels (W9, W10), and stopped posting after one false announcement (B1). The checker saw only the
first claim of a session, and called a wrong one a warning.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| "Within reach for 30 s" | In total, within the session | Consecutive seconds: laxer, and the promise does not say so |
| "False from a wake-up" | The app reads the status before any timer runs, after a freeze of over 5 s | Events alone: a frozen process emits none. Every freeze: 300 ms cannot be told from a scheduling delay |
| The other warnings | Counts of the samples that a distribution lacks | Exemptions: a phone that leaves after 2 s is owed nothing, so nothing is excused |
| "Must not stop posting" | 60 s without any save | A deadline for each post: a slow uplink would be a violation |
| A faulty member | One more device, behind `--extended`, that rewrites its outgoing frames | Reusing a device: every recorded seed would become another scenario |
| Readers of the device stream in fleets | A sample of the devices that start online | All: a returning phone would merge its initial history inside the measured catch-up |

## What the checks found

Simulated. The first row has the catch-up and replication of release 0.1.0.

| Protocol | Basic seeds that fail | Extended seeds that fail |
| --- | --- | --- |
| Before the rewrite | 28 of 100, all after a pause | 44 of 60: 33 after a wake-up, 15 `caught_up_overdue`, 11 `saving_stalled` |
| New catch-up | 44 of 150, all after a pause | 99 of 150: 89 after a wake-up, 24 `saving_stalled`, 1 order across a fork |
| New membership and replication | 0 of 100 | 8 of 400 |
| New transport and discovery | | 4 of 600 |

- **Order in the device stream** (extended 24). I blamed a release that a restored author had signed 1 s after a false
  `current`. That was real, and delaying it did not fix the seed. The merged sequence showed the cause: the merger took a
  message of another branch for a predecessor, saw a cycle, and broke it.
- **No punch without a relay** (basic 39075, and 8 isolations in `faults`). With every contact down, a symmetric device that
  keeps one punched link has a broker, so promise 4 applies. In 0.1.0 it had no link and was exempt. With the fix, the
  longest isolation in the first 245 s of `faults` was 30.25 s on one commit and 18.5 s on a later one, so the margin is small.
- **Only the roots probed the contacts** (extended 2065, 4837). One root was faulty, and the other was cut off by a partial
  partition. Some of a root's neighbors now probe too. Letting every member probe was not tried, because its load on the
  contacts grows with the fleet.
- **A preview of exactly 50 messages** gave a `recent_ready_s` p50 of 4.4 s. The posts of the first second displaced the oldest of
  the 50 that the user was owed.

## Where the checker was wrong

- It counted the faulty member as a possible holder (338), and a member with a damaged log as complete (499).
- It guessed from the length of a lease whether a link had survived a rebind or a partial partition. With leases of 24 s, 4 of
  400 seeds had a false `half_done`. A link now survives if it carries a later frame.

# When an app may close its node

**Problem.** docs/android.md tells apps to close the node after `syncChannels`. Six scripts, all but one with plain use, showed that the result
did not justify that. It polled `caughtUp`, which may be seconds old, and counted only the outbox.

**Rule.** A sync completes only after a comparison that began after the call, and when no own write is unsaved.

## The comparison

| Option | Verdict |
| --- | --- |
| Call `restartComparisons`, as after a suspension | Not tried. It withdraws `caughtUp`, so each sync would send events and statuses, and stop serving as a seed. |
| Compare with one current peer | Planned, and not built. That peer may share the outage, or be dead and not yet suspected. |
| Compare with each peer, and wait 2 s at most for the others once a seed has answered | Chosen. It costs one opening for each peer and channel, about 8 bytes for 16 authors. |

A channel that has no peer and is not `caughtUp` at the call skips this, so the return of a phone that the call connects has no further round trip.
My first version also took the barrier only once the channel was `caughtUp`. That chased live messages once more after a backlog, for no gain.

## Statements

`REPLICATE` without positions already existed for handovers, so release 0.2.0 is a holder too. Its acknowledgement does not name its request.

| Option | Verdict |
| --- | --- |
| A new field with a hash of the request | Not built: 0.2.0 would still need another rule. |
| Accept it only while the peer's status has the same statement hash, as `CopyTracker` does | Only during a handover. In a large channel, saved lengths change that hash all the time. |
| Count the requests: an acknowledgement covers the present statements once each earlier request has had one | Chosen. A dropped request costs one more round trip. |

The record stores what is saved, a hash and three holders, and not what is unsaved. A crash between two writes, a lost file and an upgrade then all lead to
saving again. Unfollowed channels need no list of their own: a log that was not closed as saved is already opened at each start.

A follower's public key is left out. Any process signs the same one again, and a device that only reads would never complete a sync in a deployment of three.

A holder keeps one deferred request for each peer. A private channel's first post causes both kinds at once, so those without positions now have their own entry.
At a holder of 0.2.0 one can still displace the other until its retry.

## Wrong guesses

I expected no existing test to depend on unsaved statements being left alone. `UnwrittenStatementTest` did: its author now recruits the holder that has just unfollowed.

I also took the sync's result for the whole problem. Testers then found three faults of one kind: work that only a tick does never happens in sessions
under half a second (eviction, evidence from dependencies), or happens offline (saved lengths). Running the whole tick at a disconnect was not tried, because it also
sends frames and recruits. The two local steps now run when the last link ends, and the sync saves the lengths. Pruning by retention followed [later](../bugs/retention/short-sync-never-prunes.md).

## Check

`ShortSyncSteps` adds syncs to the random histories. On the code before the fix, 3 of the first 6 seeds from 5000000000000 had statements that no other device held after a complete result.
With the fixes up to `StatementSaver` and `RequestedComparison`, the first 80 pass.

# A store that cannot be written safely opens read-only

## Problem

A holder did not start with an unreadable `outbox` or `state`, or on a read-only file system, so its intact logs reached nobody.
`storage/bad_outbox_sector_stops_node` and `record/read_only_holder_serves_nothing` showed it.

## Options

| Option | Result |
| --- | --- |
| Continue with the readable sectors | [Built and withdrawn](../bugs/store/bad-outbox-sector-stops-node.md): posts were signed in the order 1-3, 9-12, 4-8. |
| A second copy of both files | Not built. It changes the format, and does not help on a read-only disk. |
| Open read-only | Chosen: the store fails every write and sync until a restart. |

An earlier entry expected a guard in every user of the outbox. That was wrong for pruning and acknowledgements: every write and
sync already passes `StoreLock.requireIntactStore`, and an acknowledgement needs a sync. What takes an absent post as proof does need one:
releases, the unsaved counts, the list of stored posts, a post's status and retirement. The guard of releases is reasoned, and has no test.

The shared lock of a read-only mount was rejected earlier, since two nodes could write after a remount. A read-only store never
becomes writable, so that cannot happen.

## Costs and limits

- A short read error at the start used to end the process, which a supervisor would restart. Now the node stays read-only until it is restarted.
- The node was not `caughtUp` within 60 s in a script; that claim needs a sync. It receives no new message, prunes nothing, and cannot repair an index whose damage a read finds.
- Records that a kill has left unsynced are served without a sync.
- On a read-only mount the node cannot publish its API address, so commands do not find it through `--data`.

`ReadOnlyStoreTest` compares every file before and after a read-only run, with simulated faults. The two scripts use real processes.

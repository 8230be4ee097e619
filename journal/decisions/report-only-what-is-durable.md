# Report only what is durable, and end no wait while its source progresses

**Problem.** Eight scripts showed `saved` taken back, saved messages that a holder could not serve, and `caughtUp` without a backlog. Their bugs' entries have the causes.

## `saved`

| Option | Result |
| --- | --- |
| Delay each reply in the node until a sync | Not built: the receipt, the status, the count and the list would each need it. |
| Hide the holders while any record is unsynced | Not built: earlier posts would alternate between `saved` and `stored`. |
| Write the record at the third acknowledgement, and apply it after its sync | Chosen. The window advances at the write. |

`baltic bench api --messages 200 --authors 5 --posts 2000 --payload-bytes 100`, the library's figures, alternately, on four cores of a machine with a load of about 30.
The new build has other changes since release 0.2.0 too. Its third run exceeded a timeout of 45 s, and a repetition one of 70 s, where the other runs took about 30 s.
That was not traced. The repetition was in its last phase, with `node run` at a third of a core.

| Build | Saved posts a second | Save p50, ms | Save p99, ms |
| --- | --- | --- | --- |
| 0.2.0 | 4,080; 3,321; 2,560 | 3.1; 2.8; 3.7 | 11; 10; 16 |
| New | 2,800; 2,242 | 3.5; 4.8 | 13; 23 |

With 16 posts in flight the rate follows the latency, so the earlier window does not help this benchmark. It needs repeating on an idle machine.

The extra sync moved `ScaleFailureTest`'s public hub from 2 to 32 children at 30 s, against a limit of 30. Seeds 1 to 6 gave 2, 0, 0, 34, 0, 6 before and 32, 0, 0, 7, 32, 0 after,
so the rebound is older. Its cause was [the hub's own repair grafts](../bugs/network/congested-hub-grafted-more-parents.md).

## `wal` on an unwritable disk

A reserve as large as `wal` would not help a read-only disk, so reads are overlaid. A log then continues in a new segment, which leaves the append path unchanged.

## Waiting for a slow source

| Option | Result |
| --- | --- |
| The age of the last progress in each status | Not built: it changes at each heartbeat, and grows by 5 s for each link. |
| A distance alone | Not run: the holder would wait for itself. |
| A distance and the source's message count, reported at once | `SlowAuthorTest` uploaded 1.63 times its posts, against 1.43 before and a limit of 1.5. Fault seed 124160 ran into the known stall behind a faulty member's false head. |
| The same after 1 s, or 5 s beside a current peer | Chosen. Both pass again, partly by timing. |

Wrong guesses: that the holder's neighbor was right in release 0.2.0 (it claimed 16 empty channels after 48 s), and that expired offers caused the slow author's uploads.
A current peer that reports no source outweighs all reports, or one faulty member could withdraw a fleet's claims. [One case remains](../plans/indirect-source.md).

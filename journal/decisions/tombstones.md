# Tombstones of pruned messages

## The problem

The promises allow no duplicate, and require `offset_mismatch` for a cursor of another store. Retention broke both. A retry or a
restored draft was delivered again once its original was pruned, and a cursor below the floor could not be checked.

## Options

| Option | Result |
| --- | --- |
| The author drops a draft that is older than its floor. | Rejected: a retry has a new timestamp, and an old draft may never have been signed. |
| A store's epoch in each cursor. | Rejected: a backup has the same epoch, and repeats remain. |
| Tombstones for a bounded time. | Rejected: the promises name no limit on the age of a backup. |
| Tombstones for ever. | Chosen. |

## Cost and limits

A tombstone takes about 21 bytes, so the disk of a channel with retention is no longer flat: a million pruned messages leave 21 MB.
The test of flat disk use now counts them apart, with a limit of 24 bytes each.

An author flags a post that may be a repeat. A device that never had the original delivers the repeat, which is its first copy.

# One sync for a round: concurrent syncs, and a write-ahead log under load

**Problem.** A round synced its files in series, and each file's first sync repeated those of its directories. A phone whose syncs take 100 ms
needed 709 syncs and 72 s to catch up 100 channels. At 120 messages/s of 1 KiB, a phone wrote 20 to 44 bytes at the block device for each payload byte.

**Floor.** A record with its index entry and its share of the runs is 1.6 bytes for each payload byte. A sync writes whole pages, and one
that extends a file also commits the file system's journal: about 20 KB on ext4 for 1.4 KB of data. A sync that overwrites one page writes 4 KB.
So one overwritten page for each message gives 5.6, and only fewer rounds give less.

## Options

`scripts/benchmarks/measure_disk_writes.py --seconds 20`, on ext4 loop devices. The catch-up is that of 100 channels with syncs of 100 ms.

| Variant | Catch-up: first; return | Passive phone | Phone that posts and reads |
| --- | --- | --- | --- |
| `4dfb187f` | 72 s, 709 syncs; 72 s, 706 | 20.2 | 43.7 |
| Eight concurrent syncs, and only changed directories | 7 s, 408; 5 s, 299 | 20.6 | 41.7 |
| **Also the write-ahead log** | | **5.8** | **25.5** |

Concurrency removes the waiting, and none of the writing. Both are kept: a new file, a long append and every round after a fault sync their own files.

Not built:
- **Preallocated segments.** They would double every write of a catch-up, cost space in each of hundreds of channels, and still sync once for each file.
- **A log that is always on.** An idle or faulty store would depend on one more file. Faults are isolated by file, and their tests assume that.

## Design

The log holds physical copies: a file's name, its first 8 bytes as an id, a position and bytes. No other class knows more than that a
prefix has become durable, so recovery, the index and the protocol are unchanged.

- It starts at about 8 file syncs a second or a burst of 32, and is deleted after 2 idle seconds. A store at rest has no such file.
- A file's first sync is its own. So a replay creates no file or directory, and a deleted file stays deleted.
- A flush writes the entries again before it syncs, through its own descriptor. It is the same code as the replay after a crash, which
  therefore runs every few seconds. It is also the answer to a failed sync, after which Linux may drop the pages.
- Any failure ends the log's use. It stays on the disk until each of its files has been synced.
- A rewritten `outbox` or `state` starts with a random id. I first meant to check the bytes before an entry, but two snapshots of a state often have
  the same size and end, and the replay would then have undone an update.

## Costs

- Short appends are written twice, and up to 1 MiB of them, or 8 MiB with over 100 busy files, stay on the heap until the flush.
- After a power loss under load, `store/wal` is part of every log: its loss costs the last seconds. If it is unreadable, the store is read-only.
- A failing or hanging segment shows at the next flush, not at the next round. The messages in between are durable in the log.
- The payload of an expired message can stay in the file for up to ten minutes.

**Tests.** `WriteAheadLogTest`, `SyncCostTest`, a fuzz test of the file, and the random histories, whose stores use the log from four syncs on.
With `AppendFile`'s sync removed, 4 of 12 histories with power-loss seeds failed.

## Two losses that a second reading found

Both were reproduced in `WriteAheadLogTest` before their fixes.

- **Old entries overwrote new records.** A file that damage or an older copy had shortened kept its id, so an entry beyond its end was skipped only until appends had
  passed that position. The first append to such a file now flushes and deletes the log, and fails if that is not possible at once. Dropping the entries in memory would not do,
  because a second crash replays the file.
- **A full disk discarded acknowledged messages.** After a power loss, a segment that could not be written for 10 s lost its entries, whatever the error. The test of that timeout
  even used a full disk; it now uses an I/O error. On a full disk the log instead stays closed, and serves nothing, until there is space beyond the reserve.

# Disk space and disk errors of attachments

## Problem

One scan decided three things: which blocks were intact, whether the disk had space, and whether the file was worth keeping. Its failure ended the whole download.
So a range needed space for everything, a refusal deleted fetched blocks or the cache, and one read error counted as damage for good. Nothing read an unused pin.

## Rule

Reserve space before writing or evicting. A failure ends only its own demand, deletes no intact block, and is retried.
17 of the 19 directed cases in `AttachmentSpaceTest`, `AttachmentRepairTest` and `AttachmentSavingTest` failed before; the other two check evictions that were right.
Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who counts reservations? | The store, beside the writes that use them. | The protocol thread: it sees a write after the free space has changed, and would count it twice or not at all. |
| Does a put respect reservations? | No. It has the only copy. A download that loses its space reserves again, and a pin is then refused. | Yes: a reader without a source could block every put. |
| How large is a partial file? | The number of nonzero paths, which are at the end of the file. | Its length: files are sparse. A scan: it hashes up to the whole cache at each start. A record: it could disagree with the file. |
| Does a repair need space? | Only for holes. | For each missing block, as before: a read error on a full disk gave 507, or evicted the cache. |
| How fast is the pass? | A day for each 256 MiB, at most 30 days, from a stored position and due time. | A thirtieth a day from a random start: a phone with 100 MB would keep damage for a month, and a random start misses over a third of the files in each period. |
| What starts it? | The pruning run: 15 s after the device comes online, then hourly by either clock. | A timer of its own: it stops in a suspension, and needs the same rules. |
| How many repairs run? | 16, and a stalled one passes its slot on after 60 s. | All: an unreadable directory would start a search for holders for every file. |
| What follows a failed sync? | A rewrite before the next sync, of any file from another process too. | Deleting the file: it may be the last copy. A stored marker: the disk has just refused a write. |
| How are operations ordered? | For each attachment, four at a time. One that takes over 1 s leaves that limit, up to 64. | Four queues by hash, as before: one hung sync blocked a quarter of all attachments. |
| Is an abandoned pin evicted first? | No, it stays in the order of use. | A full cache is the normal state, so an interrupted pin would never resume. |

## Wrong guesses

- I first counted unreadable paths as written. A read error at the end of a `HEAD` would then have charged the whole file, and evicted the cache.
- The plan was to scan partial files before the first eviction. `cacheBytes` in the status would have been wrong until then.

## Limits

On a file system without sparse files, such as FAT, a partial file takes its whole size, and is charged for less.

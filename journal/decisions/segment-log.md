# The segment log: damage, offsets and shared history

The choice of a log over SQLite and RocksDB was given. Three questions were open.

## What happens to offsets when a record is damaged

An application stores an offset and expects every message once. Peers can supply lost messages again, but in ranges with
other boundaries, since a source can end a range only where it has a signature.

| Option | Verdict |
| --- | --- |
| Cut the log at the damaged record | Not built. It destroys intact messages of other authors that this device has acknowledged, and renumbers the rest. |
| Overwrite the record | Impossible: the replacement has another size, and sealed segments may be shared. |
| Keep the lost messages' slots, append the replacement, and point the slots at it | Built. |

The in-memory index is a pure function of the record headers, and a record whose messages are known only moves them. So
repair needs no special record type, and a replay assigns the same offsets as the appends did. For this to work the lost
record's header must survive, so the index file is a copy of the headers, also for the active segment. An entry is
written only after its record is synced. That also tells damage (indexed) from a torn tail (not indexed), and an open
never scans more than the last sync's records. The cost is one more small write for each sync, and about 80 bytes for a
message that arrived alone.

A reader waits at a lost offset, because skipping it would break its author's order. The first failed read checks the
whole segment; otherwise a zeroed megabyte would cost a round trip for each record.

### What I got wrong

My model test and the tests with a crash or a flipped bit at every byte passed, and a review by another model still found
four faults. Each has a test now, and the header's two new fields made the format version 2.

1. **A restart forgot known damage.** I had reasoned that the next read would find it again. But a replica has no reader,
   and it acknowledged messages that were zeros. A cut file was worse: the next append filled the gap, and hid it. Now a
   marker file makes recovery check that segment's bodies, and a cut segment is never extended.
2. **"An intact record follows, so this one was durable" is false.** A power loss can keep later pages and drop earlier
   ones. The torn record got an offset, and blocked all readers on a message that perhaps nobody had. I had considered a
   synced size in each header and left it out as improbable. It is there now. My tests had modelled only prefixes.
3. **A post id was assumed to name one payload and one position.** After a lost disk, an author can reuse an idempotency
   key for another payload, and the store hid a saved message. The header now has each payload's CRC-32C.
4. **A read error in a rebuildable index stopped the node.** Now only the outbox and the state file do that.

Writing a test on real processes, I noticed a fifth: a read without `follow` ended at the damaged message as if the channel ended
there. It now fails with `DAMAGED`.

Jazzer found one more in its seed inputs: a body whose checksum was valid but whose author contradicted its header was
served. The search itself then found nothing (one minute each, format 1): 14,816 indexes, 19,864 segments and 16,980
outboxes; 3.6 million frames for the codec, 2.3 million for a linked node (three minutes), and 39,710 invites. A
second search on format 2 found nothing either: about 24,000 inputs for each file, and 2.5 million frames.

Those seeds were only the frames that two linked nodes exchange. With one frame of each of the 33 types, Jazzer found in
20 s that a head with sequence number 0 made the receiver send a malformed request. The decoder now refuses such a head,
and 1.1 million further inputs found nothing.

I also filled a real 8 MiB file system under one of four node processes, once. Its own post got 507, and it acknowledged
no other. After space was freed, posts were saved again and it had every message, without a restart.

### The same mistake in the outbox

Fault 2 was fixed only for segments. A later reading by another model found that the outbox still skipped any invalid
block and kept what followed, against the store port's promise of a prefix. With one zeroed page among ten unsynced
posts, the later posts survived without the earlier ones, so a retry of the batch would have published them out of order.

| Option | Verdict |
| --- | --- |
| Stop at the first invalid block | One flipped bit would destroy every later post that was confirmed as stored. |
| Treat zeros as torn, and anything else as damage | A zeroed sector in synced data would do the same. |
| The synced size in every block, as in a record's header | Nothing follows the last round's blocks, so they would never be proven synced. |
| A marker block with the synced size after each sync | Built. One more write of 10 to 13 bytes for each sync, and no further sync. |

The cost, from `bench api` on three cores of a shared machine, alternating:

| | Library save p50, ms | Library posts/s | HTTP posts/s |
| --- | --- | --- | --- |
| Without markers | 4.76, 4.01, 4.24 | 1,975, 1,718, 2,230 | 854, 727, 738 |
| With markers | 5.04, 4.23, 4.40 | 2,126, 1,978, 2,023 | 728, 673, 670 |

What remains needs two faults: if a block of the last round is damaged and its marker is lost too, the round's later
blocks are cut with it. Files without markers are still read, so the format stays at version 2.

## Sharing history between test devices

Phones start at many different points of a history, and a test machine has 8 GiB of disk. Linking whole segments and
copying the last would cost half a segment for each device and channel. Instead a segment is named after its position in
the log, and ends where the next file starts. A device gets hard links and one empty file, and nothing is copied.

For 20 devices of the 20,000-device `steady` workload (35 channels), one core took 18.6 s, and the stores used 601 MiB
in all. Every message is a record with its own signature, as on a laptop that was online. Larger records would build
faster, and would make serving look cheaper than it is.

## Reading: pread or mmap

Serving one author from an interleaved log is one random read for each message. In a warm loopback catch-up that is 41%
of the source's protocol thread, and 45% of that is the system call. `bench store` and `bench catch-up`, 115,200
messages, two alternating rounds on a machine with a load of 34 to 43:

| Read path | Served, thousands/s | Catch-up, s |
| --- | --- | --- |
| `pread` into a heap buffer (kept) | 196, 213 | 1.94, 1.75, 1.82; 1.68, 1.55, 1.55 |
| mmap, then a copy | 316, 334 | 1.59, 1.47, 1.64; 1.61, 1.39, 1.43 |
| mmap, payloads as views | 375, 366 | 1.79, 1.62, 1.58; 1.36, 1.28, 1.36 |

The gain from end to end is about 10%, since the receiver's thread is nearly as busy, and it exists only on loopback:
`pread` serves 80 times a laptop's uplink. With mmap a bad sector or a cut file becomes an asynchronous `InternalError`,
in the last variant inside the transport, and mapped pages count towards a phone's resident size. The experiment was five
lines in `RecordReader.readRecord`, and I did not keep it as a switch, because it defeats the handling of damage.

## Size

`./baltic bench store --messages N`, 1,200 authors, C1 only, three runs on an idle machine:

| Messages | Open, s | Index, MiB | Served, thousands/s | Ingested with syncs, thousands/s |
| --- | --- | --- | --- | --- |
| 34,560 | 0.07, 0.09, 0.08 | 2.1 | 248, 238, 194 | 281, 257, 225 |
| 345,600 | 0.51, 0.34, 0.46 | 14.3 | 245, 265, 241 | 387, 438, 381 |

This is the worst case for opening: one record for each message. A snapshot of the in-memory index would open faster, but
it would be a second format with its own recovery, so I left it.

# Streams read ahead, and ask the index for gaps

**Problem.** A profile of `bench api` showed one file read for each record (a third of a read), a file opened for each batch of served offsets,
and each plain HTTP read running twice, to set the header `Baltic-Truncated`.

**Changes.**
- A read takes up to 64 KiB of the following records with it. After an error it reads the record alone, so a bad sector costs no intact message.
- Up to 16 channels keep their file of served offsets open.
- `Subscription.mayEndAtGap` answers from the index. `GapScan` remains, but runs only if that is true, and always in a private channel. An exact answer
  from the index would repeat the streams' rules for leading gaps and backfill. The random histories require the answer to be true before every gap.
- Index pages are decoded without protobuf's reader, and a response copies a payload once less.
- Frequent appends to the device stream's order overwrite zeros, so that their syncs change no metadata.

**Result.** `baltic bench api`, thousands of reads a second, three alternating runs on an idle machine with 32 cores. The changes were not timed one by one.

| Payload | Interface | `4dfb187f` | `13d904b6` | Ratio of medians |
| --- | --- | --- | --- | --- |
| 1 KiB | Library | 177, 156, 182 | 278, 310, 330 | 1.7 |
| | HTTP | 90, 90, 90 | 174, 183, 184 | 2.0 |
| | Raw HTTP | 92, 97, 93 | 230, 280, 264 | 2.8 |
| | Command line | 64, 69, 83 | 149, 150, 143 | 2.1 |
| 100 B | Library | 131, 180, 200 | 471, 440, 391 | 2.4 |
| | HTTP | 84, 92, 93 | 278, 318, 246 | 3.0 |
| | Command line | 96, 91, 83 | 213, 200, 211 | 2.3 |
| 60 KB | Library | 14.4, 12.4, 14.9 | 17.9, 15.4, 16.2 | 1.1 |
| | HTTP | 4.8, 4.7, 4.7 | 4.7, 5.1, 5.8 | 1.1 |
| | Command line | 3.1, 2.9, 3.1 | 3.3, 3.4, 3.9 | 1.1 |

A library read of 1 KiB now takes 3.1 µs on one thread, with a flat profile; copying and the checksum are about a fifth. The largest part of the JSON encoding is base64,
for which the node's compiler, C1, has no intrinsic.

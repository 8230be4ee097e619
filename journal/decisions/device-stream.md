# The device stream

## Problem

An author alternated between two channels, and a returning reader got 999 of 1,999 pairs inverted (W10). Each channel
catches up on its own, and saving must not wait for another channel. So a later stage has to restore the order, across
restarts and from any stored cursor, with bounded memory and without slowing a catch-up that nobody reads.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Merge for each reader, with the channels' offsets as the cursor | One author must not delay another, so the cursor needs an entry for each held feed: thousands during a catch-up, on every line. |
| Write the order as messages become durable | Every catch-up pays a second write and sync, although most apps read channels or history. |
| Keep held messages in memory | With one channel complete and another not begun, all of history is held. |
| Write the order when a reader reaches its end; hold ranges of offsets | Chosen. |

A held run is all of one author's messages between two offsets of a channel, so 100,000 held messages have a checkpoint
of under 512 bytes (`keepsAConstantStateForManyHeldMessages`). There is no table of delivered sequence numbers either. The
usual dependency is the feed's last delivered message, which an LRU cache answers; the store's index answers the rest.

The costs: 40 bytes of disk for each message, one more sync for each live batch while someone reads, and a `heldCount`
that covers only what a reader has reached. The order's segments are deleted only from its start, so one channel without
retention keeps the records of all.

## Wrong guesses

- One queue for each feed deadlocks on a restored author. If channel A has the old branch first and channel B the new one,
  each first message waits for one that is queued behind the other. A run therefore ends where the sequence numbers stop
  being consecutive. A true cycle, which only a faulty author signs, is broken at its oldest message.
- The merger has no hashes, so it presumes that a held message with a lower sequence number is a predecessor. Random fault
  seed 24 made that false across a fork, and the resulting cycle was broken at a signed dependency. Presumed edges now give
  way first; between several, timestamps choose.
- Hiding an unfollowed channel's records looked free. But a reader that passes over them sees a gap when the channel is
  followed again, and appending them again gives other readers duplicates. Cursors that have skipped a record now carry a
  salt that changes at the next follow, so only those readers get 410.
- The first test with retention found two faults. A channel read from the start asked for the hash at offset 0, which was
  pruned, and retried for ever. Reading the code for that showed that the device stream took its own deleted segments
  for damage.

## Measurements

`scripts/MeasureReads.java`: real code on four cores of a shared 32-core machine at a load of 4 to 8, warm page cache. Three
channels, 300 authors who post to a random channel each time, random 1 KiB payloads. Medians of three, in milliseconds.

| | 36,000, written singly | 200,000, written singly | 1 million, in ranges of 100 |
| --- | --- | --- | --- |
| Library: the three channel streams | 119 | 583 | 862 |
| Library: start, and the first device stream | 513 | 1,564 | 5,138 |
| Library: the device stream again | 140 | 764 | 2,077 |
| Library: start, and resume at the end | 24 | 25 | 30 |
| HTTP: the device stream | 205 | 1,749 | 6,595 |
| `tail --json` | 529 | 2,040 | 7,526 |
| Newest 50 of history: library; HTTP; CLI | 1.0; 21; 251 | 1.9; 26; 289 | 2.6; 16; 288 |

The HTTP pages are the first three requests of a new process. The worst gap was `tail` as text, on the 200,000:

| Change | Seconds |
| --- | --- |
| Before | 18.1 |
| Escape into an array instead of a `StringBuilder`; the JDK's base64 decoder | 12.1 |
| Also read the raw format, and escape bytes instead of characters | 9.3 |

That is still 4.6 times `--json`. Random bytes are its worst case: about half are invalid UTF-8, and each is replaced.
These runs were consecutive, not alternated.

# The library's reading and posting API

## Problem

An application must be able to read slowly, stop, and resume after a restart or a restore, without stalling the node and
without silently missing a message.

## Pull, not push

| Option | Verdict |
| --- | --- |
| A callback for each message, with a bounded queue | Needs an overflow rule, and every rule either drops messages or stalls the node. |
| `Flow.Publisher` | The same semantics as pull, with much more protocol for the caller. An adapter is a few lines. |
| **`readNext()` returns a future of a batch, read from the log** | The log is the buffer. History and live messages take one path. |

I built only the last. Its cost is a thread hop and a file read for each live message: the disk threads, syncs included,
take 0.65 to 0.78% of a core at 12 messages/s. The first version made a second, empty read after every message; tracking
whether the reader is at the end saved 0.07 points there.

Futures complete off the protocol thread. Netty's convention of completing on the event loop saves a hop, but one
`join()` inside a callback would then deadlock the node, and one slow callback would expire its links.

## Resuming: the first design was wrong

The first version checked an offset only if the caller passed the id of the message there. A review found two faults:

1. After an erased store, resuming at offset 500 without an id waited, and then skipped 500 messages. An offset beyond
   the end proves a restore, so it is now refused. The comparison happens when the subscription opens, because catch-up
   can pass the offset before the first read. Two of our own callers had used such an offset to wait for a count, which
   is now `awaitMessageCount`.
2. A matching id does not prove a matching prefix. Read A1 B1 C1, restore, fetch again as A1 A2 C1 B1, and resume after
   C1 at offset 3: A2 is skipped and B1 repeats. Catch-up order differs from live order, so this is not exotic.

For the second, I considered a random store epoch in the position. It fails for an old copy of the store, which has the
same epoch. A cursor is now the offset plus a 32-bit sum over the authors, post ids and payload checksums up to it. The sum
ignores order on purpose: if the restored store holds the same set of messages before that offset, resuming is correct
and is allowed. It costs 4 bytes of memory for each message. `after_id` remains, with its limit documented.

The same review found that each retry of an unsaved post left a waiter behind, and that a contact's name was resolved
only once, so a device that started without DNS never joined. A timeout now removes the waiter, and names are resolved
in the background, every 5 s while the node has no link.

## Finding the API

Clients find a node's HTTP address in a file of its data directory. After a crash, that file would send the token to
whichever program took the port. A process id in the file can be reused, so the node holds a lock on the file instead.

## Posting lines and reading over HTTP

`baltic bench api --messages 50000 --authors 100` (1 KB payloads) showed the command line far behind the library. It made
one request and one sync for each line, and decoded and encoded every line that it printed. Pipelining requests would not
help, because order requires serving them one at a time. So `/lines` takes a batch, with one idempotency key for each
line, which keeps a retry safe however the lines are grouped. Two alternating runs, on a loaded machine, with 20 minutes
of other commits between the versions (the library's own posting rate doubled in that time):

| Per second | Before | After | Change |
| --- | --- | --- | --- |
| `post --lines` | 259, 195 | 1,273, 1,008 | Batches of up to 64 KB |
| HTTP reading | 61,709, 55,462 | 81,292, 69,136 | The disk thread reads the next batch during the encoding |
| `tail --json` | 39,980, 37,012 | 77,363, 67,216 | The above, and copying bytes without decoding |

The tracking of read stages is superseded by [reads that take a cursor](cursor-reads.md).

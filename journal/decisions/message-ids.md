# Message ids that cover the payload

## Problem

A keyed post's id was the hash of its key. A device that had lost its store and reused a key published two payloads under
one id, and a reader that skipped known ids dropped one (W8). The device cannot detect this when it posts, so the id itself
must differ. Ids of release 0.1.0 must stay valid, and a reused key must still get `KEY_CONFLICT` when the store knows it.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| Readers rename the second message | Which is second differs between devices, and the author's receipt names neither. |
| Append a payload hash to the id's text | Every read hashes every payload, and the documented 32 digits change. |
| The id is the hash of key and payload | The store can no longer find the earlier post of a key. A separate table of keys is lost with the disk. |
| 24 bits from the key, 40 from key and payload | Chosen. |

The store lists the own posts that share the 24 bits. Deriving the id again from each one's payload tells whether it has
the same key, so there is no false conflict. With a million own posts in a channel, 6% of new posts read one such candidate
(calculated). Two payloads of one key collide with a probability of 2^-40, and both are delivered even then. Readers and
the protocol are unchanged.

## Costs

A retry of a post of release 0.1.0 must return the old id, which only a lookup can tell. `PostReceipt` is therefore a class
whose `id()` waits for that lookup, while posting itself never blocks. If the store is lost too, such a retry before the
catch-up is posted again under a new id. Numeric post ids remain the caller's responsibility.

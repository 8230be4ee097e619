# Backfill

**Problem.** Timeouts and clocks decided whether the history below a pruned floor was fetched, and the same decision fixed its order.
Two expected failures of `HistoryFetchTest` delivered it after its successors. After an extended period it was never fetched, and a backdated fork got no offsets.
One peer's floor looks the same whether or not a holder will return, so order and a complete stream cannot both hold.

**Rule.** No message enters a stream after its descendant, unless the reader asks.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Representation | A branch kind (reasoned, not built); a value in each placement | The value, `Arrival`. It uses none of the 256 branches, and stored placements read as `IN_ORDER`, so no offset moves. |
| A refuted floor becomes excluded, like one of `since` | Use the current reason; remember the first | The first, in one bit of the branch. Otherwise one vote would hide requested history, or expose backfill. |
| A successor in another channel | Decide in the log; decide in the device stream | The device stream, by two bits of its record. A log cannot see other channels, and its own stream is in order. |
| A new follower's floors have no gap | Stay silent; a gap before each backfill; a gap only if none is known | The last. After a restart, a reader that another feed's gap has covered can be told twice. |
| A merge in owed history | Wait 10 s, as before; wait for the branch, a pruned floor or the operator | The latter. The hidden copy waits too; waiting in the hidden fetch would deadlock, since side heads are offered only after the floor closes. |
| A tombstone against times | Always override; only with one holder's covered times | The latter. A post that is signed again has the same content hash, and heads a real fork. |
| A retry of a post of 0.1.0 | Search by the id's key bits (quadratic); look up the header's key hash | The lookup: one more index search for each keyed post. Not timed. |

## Wrong guesses

- A failed read of a floor's successor first counted as an incomplete frontier. `RaisedSinceTest` then fetched the excluded backlog; such a holder now has no vote.
- `RetriedPostTest` first missed an original and its retry in one range.

## Two undecidable cases

**A backdated fork below a pruned floor with successors.** The device has the floor's hash and message 3. Message 1 arrives, with times below the floor's. In one
history it is the floor's ancestor, and a default stream must not deliver it after 3. In the other a restored author with a slow clock has posted it, and the stream
should. Only message 2 would link or separate them, and it is deleted everywhere. The author cannot mark the post, since an empty store looks like a first start, and a
holder with tombstones need not exist. The answer to both is the gap error, the history page and marked backfill: `BackfillTest.givesAncestorAndBackdatedForkTheSameAnswer`.

**Headers of earlier builds above stored floors of `since`.** Two channels each have a floor and one successor without dependencies. The author's order is only in the
excluded headers, and the floors' hashes hide it, so both orders leave the same records. Peers may have those headers, but promise 3 forbids the device stream to wait
for history that is not owed, and an offline device must deliver. Fetching them as hidden messages was rejected for that reason, and because a running earlier build has
already stored the order. Such messages have channel order only: `FloorOrderTest.ordersMessagesOfAnEarlierReleaseAboveStoredFloorsByTheirTimestamps` builds both orders.

## Limits and costs

- A backdated fork below a floor that has successors is backfill. An author restored from a backup offers a true ancestor with the same
  sequence number and times, and the device has neither a tombstone nor the chain. The fork is streamed if the floor has no successor, and from the floor's sequence number on.
- Posts of 0.1.0 that a holder was about to prune are now fetched after one peer's floor, and held for another period.
- The awaited branches are in memory. After a restart the channel is `behind` for them only once the merge is fetched again.
- A floor of `since` that is already stored, or that is at its holder's head, is not checked for a complete frontier.
- A retry that an earlier build signed without a key hash is matched only if it arrives first.

The protocol tests use simulated time and a fake log; the store and node tests use real files.

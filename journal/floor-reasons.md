# Floors that explain themselves

A floor's reason (retention or `since`) was kept only in the channel's `state`, per author rather than per chain, and times stood in for
identity below it. The `bug-*.md` entries that link here share these causes.

## The rules

1. **The floor's record has its reason**, and the log keeps the signed policy with the shortest period as a proof, which floor answers
   carry. Only a pruned floor takes heads out of the vector. Format 3 floors count as pruned if there is a policy and no `since` entry.
2. **An excluded floor is provisional.** `state` only caches confirmations. While `since` does not exclude the floor's timestamp, its
   history is owed: the channel is `behind` if a signed message follows it, and each peer is polled again when its message count changes
   (after 4 s at least), and otherwise with a backoff from 4 s to 5 minutes. Fetching resumes after the highest held message.
3. **Comparisons include each feed's highest floor** if no head is above it. A pruned floor's gap takes an offset at once. After
   12 hours without a message, under a policy, appends wait for the first comparison and its polls, for 10 s at most.
4. **Tombstones decide identity below a floor.** Where they are incomplete, times decide what is delivered, but a position is
   acknowledged only after it is stored. A pruned prefix of a fork is stored again, without offsets.
5. **A holder outvotes floors that the current policy would not have caused.** Polls then go to all peers.
6. **A lost message below a floor is a gap**, and its successors attach to the floor's branch.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| One flag or three reasons | A pruned flag cannot tell a format 3 floor from a new `since` floor whose entry is lost, and a backup with an older `state` would migrate the latter to pruned. | Three. |
| When gaps merge | "Unless the last offset is a gap" hides a second absence that follows the first without a message. | A gap covers further feeds for 12 hours: pruned messages are at least a day old. A first follow counts as such a gap, so new followers get no 410. |
| A holder returns after later messages were delivered | Order and delivery cannot both hold. | Delivery if no policy can have ended the message, or if retention was turned off before one did. Otherwise order. Comparing the policy's version with the message's clock for extensions too would depend on the operator's clock. |
| Lost messages | Raising the damaged branch's own floor needs no second copy, but a rebuild from `floor` would then replay its records as repairs and shift the offsets. | A second branch, whose copies get no offsets. |

## Costs

- A return after 12 hours under retention takes one poll more, and up to 2 s with fewer than three peers.
- The vector keeps one entry for each feed without messages, and a new follower stores one record for it.
- A restored fork's prefix is held for another period. The messages after a lost one are stored twice until they are pruned.
- A former `since` follower acknowledges nothing as a replica for the authors that it has excluded, where it used to fetch them out of order.
- A lowered `since` stays `behind` until a holder returns, or until `forget-backlog`.

## Left open

- A backdated fork is stored but not delivered by a device that never held the feed's start.
- If the period was extended before stale devices pruned, a follower that already has later messages does not fetch the earlier ones.
- A holder of only part of what stale devices have pruned does not outvote them.

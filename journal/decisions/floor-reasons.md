# Floors that explain themselves

A floor's reason (retention or `since`) was kept only in the channel's `state`, per author rather than per chain, and times stood in for
identity below it. The `bug-*.md` entries that link here share these causes.

## The rules

1. **The floor's record has its reason**, and the log keeps the signed policy with the shortest period as a proof, which floor answers
   carry. Only a pruned floor takes heads out of the vector. Format 3 floors count as pruned if there is a policy and no `since` entry.
2. **An excluded floor is provisional.** `state` only caches confirmations. While `since` does not exclude the floor's timestamp, its
   history is owed: the channel is `behind` if a signed message follows it, and each peer is polled again when its message count changes
   (after 4 s at least), and otherwise with a backoff from 4 s to 5 minutes. Fetching resumes after the highest head or floor below
   it. A first version resumed after heads only, and stored pruned messages again (random history 2).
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
- A former `since` follower is a replica for the authors that it has excluded only after 10 s without another holder.
- A lowered `since` stays `behind` until a holder returns, or until `forget-backlog`.

## What the first version got wrong

| Found by | Effect | Cause and fix | Test in `FloorReasonTest` |
| --- | --- | --- | --- |
| `retention_stale_evidence`, an earlier case | A read from the start ended at the gap of a feed without later messages. | That gap is not between two messages. Such a reader now skips it, and a second gap precedes the first successor. | `defersGapOfKnownFeedUnlessPeersHaveSuccessor` |
| `retention_off_stale_floors`, second run | A holder that was linked during the poll was never asked. | Its head equals the new floor, so it offers nothing. Peers without a vote are now polled after each new floor. | `asksHolderThatWasLinkedDuringPollThatAddedStaleFloor` |
| The floors tester, a model: `outvoted_floor_order` | A live post was delivered in the middle of its history. | Successors now wait while a refuted floor has none. | `appendsNoLivePostBeforeHistoryThatHolderHasShownToBeOwed` |
| The same: `former_since_replica_blocks_saving` | With four devices, posts were never saved. | A replica lowered no floor. It now does as a last resort. | `fetchesExcludedHistoryAsReplicaOnlyIfAuthorHasNoOtherHolder` |
| The same: `joint_return_late_gap` | A later message preceded the 410. | Only the first peer started the wait for floors. | `marksGapFirstAlthoughFirstPeerHasBeenAbsentToo` |
| Random history 51002225 | A replica that became a follower did not fetch its excluded history. | Only a changed `since` restarted the polls, and a changed role now does too. | `fetchesExcludedHistoryWhenReplicaFollowsWithoutSince` |
| Random history 2 | Pruned messages were stored again. | A peer's lower floor was added below the log's own, and then lowered. | `fetchesNothingAgainThatItHasPrunedWhenLoweringHigherFloor`, `RandomHistoryTest` |
| `HolderSearchTest` | A `since` that was far ahead from the start excluded nothing. | It is now distrusted only if the clock had reached it when it was set. | `excludesNothingBySinceOfClockThatWasDaysAhead` |

## Left open

- `pruned_count_collision`: a hash of the channels' floors in the device cursor fixed it in a test, but changed the cursors of earlier
  releases, which `ReleasedTombstonesTest` refuses. A sum that includes unfollowed channels would keep them.
- After the upgrade, a device that never knew a wholly pruned feed reports one gap for it (`upgrade_reports_false_gap`).
- A backdated fork is stored but not delivered by a device that never held the feed's start.
- If the period was extended before stale devices pruned, a follower that already has later messages does not fetch the earlier ones.
- A holder of only part of what stale devices have pruned does not outvote them.

## The gap counts of `FloorNegotiatorTest`

A second reading noted 1 and 0 in place of 2 and 1. The documents require the new counts: a stream is told once for each pruning, and the
absent device has missed one. The newcomer was not overtaken, and has no gap within an author's messages; `upgrade_follow_false_gap`
reports such a 410 as a bug. The former second gap did ensure a 410 before each feed's later messages, which the test now asserts directly.

Superseded in part by [backfill.md](backfill.md).

# The successor of a damaged draft overtakes a saved post of another channel (open)

- **Found by:** The order tester, a model: `scripts/bugs/order/damaged_draft_drops_dependency.py`.
- **How it showed:** After a damaged outbox block, the channel's next draft preceded an earlier, saved job in a device stream.
- **Cause:** Only the first post after the job depended on it, and that post was lost.
- **Tried, and undone** (a3e34a26)**:** The replay reported a skipped block. Reloaded drafts then followed the saved heads of the other open channels that `Publisher.precedesDraft` found to be earlier.
  The script passed. Its tester, a model, then showed a reversed order that the fix had caused (`order/damaged_draft_reverses_order`): the lost draft also made a later head seem earlier.
  Both faults are equally rare and grave. Comparing only timestamps for those heads was not tried.
- **Rejected, by reasoning:** The same after every restart. Timestamps decide where a header cannot, so a clock step could form a cycle without any damage.
- **Limits of that attempt:** It restored no dependency on a closed channel, on an unsaved post, or on a message whose channel has signed a post that is later than the draft.
  A rewrite of the outbox and a second restart before the draft is signed also hide the damage.
- **Tests:** `CrossChannelEvidenceTest#successorOfADamagedDraftFollowsTheOtherChannel` is an expected failure; `#draftOfADamagedOutboxOmitsALaterPostWithAnEarlierTimestamp` checks for a cycle.

Superseded by [whole-frontier drafts](../../decisions/whole-frontier-drafts.md).

# The successor of a damaged draft overtakes a saved post of another channel

- **Found by:** The order tester, a model: `scripts/bugs/order/damaged_draft_drops_dependency.py`.
- **How it showed:** After a damaged outbox block, the channel's next draft preceded an earlier, saved job in a device stream.
- **Cause:** Only the first post after the job depended on it, and that post was lost.
- **Fix:** The replay reports a skipped block. Reloaded drafts then follow the saved heads of the other open channels that `Publisher.precedesDraft` finds to be earlier.
- **Rejected, by reasoning:** The same after every restart. Timestamps decide where a header cannot, so a clock step could form a cycle without any damage.
- **Cost:** None with an intact outbox.
- **Limits:** It restores no dependency on a closed channel, on an unsaved post, or on a message whose channel has signed a post that is later than the draft.
  A rewrite of the outbox and a second restart before the draft is signed also hide the damage.
- **Tests:** `CrossChannelEvidenceTest#successorOfADamagedDraftFollowsTheOtherChannel`; `#draftOfADamagedOutboxOmitsALaterPostWithAnEarlierTimestamp` checks for a cycle.

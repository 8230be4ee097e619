# A post after the loss of the store overtakes a post of a channel that its author has left

- **Found by:** The order tester, a model: `scripts/bugs/order/wiped_author_omits_left_channel.py`.
- **How it showed:** A recovered header named a saved job, and the author's next post in `notes` preceded that job in a device stream.
- **Cause:** `EvidencedHeads` takes and returns only the messages of open channels.
- **Fix:** `RecoveredDependencies` keeps saved dependencies by alias, and posts follow the highest one of each closed channel. A feed that already names
  that channel at or above it adds nothing, because a direct dependency would replace the higher, inherited one.
- **Rejected, by reasoning:** An entry in `PostOrder`. Posts that were accepted before the header arrived would omit it.
- **Cost:** One dependency for each such channel, as before the loss. If no holder returns, the author must follow that channel and run `forget-backlog`, which releases it.
- **Limits:** Of a forked feed it follows one branch. It ignores inherited dependencies, and those on a closed channel that were unsaved when they were named.
- **Tests:** `RecoveredOrderTest#postDependsOnLastSavedMessageOfAClosedChannel`, `#forgetBacklogReleasesDependencyOnAFormerlyClosedChannel`.

Superseded by [whole-frontier drafts](../../decisions/whole-frontier-drafts.md).

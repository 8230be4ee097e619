# Wiped author device order

- **Found by** a tester, a model. An author that has lost its store posts before it has fetched its own feeds again, and
  readers get that post before the author's earlier saved post in another channel.
- **Cause:** Publisher.addDraft fixes a post's dependencies when the post is accepted, from PostOrder, which is empty after the loss of the
  store. ForkGuard then delays the post until the own feed of its channel is recovered, but OwnFeed.completeHeader adds only dependencies on
  that feed's branches, so the saved posts in other channels are never named.
- **Fix:** Signing waits for the first comparison of the own feed in every followed channel that has a carrier in reach. `RecoveredHeads`
  stores the last recovered message of each branch, and the next signed post of each other channel names it. A draft from a restored outbox
  can be older than such a message, so there the timestamps decide.
- **Cost:** After a start or a follow, all posts wait for that comparison: at most 10 s, or 40 s with an unproven claim.
- **Test:** `RecoveredOrderTest#postFollowsMessagesThatAreRecoveredAfterItWasAccepted`, and
  `scripts/bugs/order/wiped_author_device_order.py`.

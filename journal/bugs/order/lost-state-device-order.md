# A deleted `state` file let a post overtake a saved one

Found by a tester, a model, on c5910364. An author unfollowed a channel and deleted `store/state`. Readers got its next post before the saved one in that channel.

**Cause.** Only `state` recorded the author's last post in a closed channel.

**Fix.** No change of its own: the script has passed since [saving again](../saving/stopped-author-never-resaves.md) opens each log that has no record of its holders.
**Cost.** That fix's. **Test.** The script, which CI runs.

## A post before those logs are opened

A model found it in random history 1000000004577, with a read error. An offline post after the start needs none (simulated).

**Fix.** A start with an empty `state` and a saved post in the outbox marks every log as unrecorded in `PostOrder`, so the first post opens them all.
**Cost.** That post waits for the openings. **Test.** `LostPostTest.offlinePostAfterLossOfStateFollowsAnUnfollowedChannel`.

Without the condition on the outbox, a device that had never posted waited for rebuilds, and `IndexRebuildTest` failed.

**Left open.** The loss of both `state` and `outbox` is not detected. A log that also fails to open at that post is omitted, as in that history. Waiting for it would let one bad file stop all posts.
[A later fix](../store/lost-state-unopened-log-post-order.md) covers a short read error.

Superseded by [whole-frontier drafts](../../decisions/whole-frontier-drafts.md).

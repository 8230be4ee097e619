# Refused post drops dependency

- **Found by** a tester, a model. A device's syncs fail just as it loses its network, its post gets 500, and it is restarted;
  its next post in that channel overtakes an earlier saved post of another channel in every device stream.
- **Cause:** Publisher.addDraft calls PostOrder.recordPost before the outbox is durable, and the next maintenance writes `post-order` to
  store/state. After the restart the outbox lacks the refused post, which alone carried the dependency on `plan`, but
  PostOrder.updateFrontier keeps its postIndex, so getDependencies omits `plan`. A power loss between the two files' syncs, a damaged outbox
  block, and a hot backup that copies `outbox` before `state` leave the same files.
- **Fix:** `PostOrder` never trusts a stored `postIndex`, and resets it when a draft is dropped.
- **Cost:** A channel's first post after a start names all other channels.
- **Test:** `RecoveredOrderTest#postAfterRefusedPostNamesOtherChannel`, and `scripts/bugs/record/refused_post_drops_dependency.py`.

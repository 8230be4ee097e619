# Shared key drops dependency

- **Found by** a tester, a model. An author posts an alert to three channels with one idempotency key, and then a follow-up;
  device streams deliver the follow-up before one of the alerts.
- **Cause:** a tag hashes only the id and the timestamp, so the three posts had one tag. `FrontierChain` compared tags without their
  channels, and took a new dependency for an inherited one. The same comparison could mark an unsaved post as saved.
- **Fix:** `PostTimestamps` advances a timestamp until the post's tag differs from those of all posts that it names. The extension's lists
  of tags have no channel, so a comparison alone would not do. `FrontierChain`, `Publisher.getOmittedHeads` and `DependencyAuditor`
  also compare the channel, for drafts and headers of earlier releases.
- **Cost:** a timestamp can lead the clock by 1 ms for each other channel that has the same id. One pass over a post's dependencies.
- **Test:** `SharedPostIdTest`, `FrontierChainTest`, and `scripts/bugs/order/shared_key_drops_dependency.py`.

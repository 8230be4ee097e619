# Resumed channel not awaited

- **Found by** a tester, a model. A reader resumes a paused channel while its device stream holds a message for another
  predecessor, and the message is then delivered before its predecessor in the resumed channel, which is still being fetched.
- **Cause:** StreamMerger.checkDependencies advances HeldRun.dependencyIndex past a dependency that was skipped because its channel was
  paused, and never checks it again. Resuming the channel changes that channel's version, which invalidates only the lookup of the current
  dependency.
- **Fix:** Before a delivery, the merger checks all dependencies again if the version of one of their channels has changed.
- **Cost:** Repeated lookups for held messages.
- **Test:** `StreamMergerTest#waitsForChannelThatIsFollowedWhileTheMessageIsHeld`, and `scripts/bugs/order/resumed_channel_not_awaited.py`.

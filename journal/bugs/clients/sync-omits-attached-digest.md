# A sync omitted a digest that had just been attached

Found by a tester, a model, on 3c98c371 (`clients/sync_omits_attached_digest`).

**Cause.** `ChannelSession.setDigest` began the digest's catch-up, and left the channel `current` until the next tick.

**Fix.** It updates the state at once.

**Cost.** None.

**Test.** `ShortSyncTest.syncWaitsForADigestThatWasJustAttached`.

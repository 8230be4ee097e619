# An abandoned eviction deleted messages at a later unfollow

Found by a tester, a model, on 3c98c371 (`clients/cancelled_evict_deletes_later`).

**Cause.** `evictChannel` polled `deleteMessages` until its timeout. A follow only paused that poll, and the next plain unfollow started the eviction again.

**Fix.** A follow ends the running calls with false. It does so in the order of the changes, so a follow and an unfollow between two polls count too.

**Cost.** None.

**Test.** `ShortSyncTest.followEndsARunningEviction`.

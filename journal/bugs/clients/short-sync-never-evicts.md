# A cache with only short sessions never evicted

Found by a tester, a model, on 3c98c371 (`order/short_sync_never_evicts`). A channel with a limit of 8 MiB grew to 24 MB.

**Cause.** Only a tick ran `LogEvictor`, and a session under half a second has none. The handover before the first eviction needs several ticks.

**Fix.** The evictor also runs when the last link ends. A sync waits for the handover of a channel that exceeds its limit, for 10 s at most.

**Cost.** That wait, in each sync until three other members have acknowledged the log.

**Test.** `ShortSyncTest.shortSessionsKeepAChannelWithinItsLimit`.

# One hung sync stalled every channel

- **Found by** the storage tester, a model, as a lead. `storage/hung_sync_stalls_other_channels` shows it.
- **Cause.** `GroupCommitter` syncs all modified files on one thread, and starts no round before the last has ended.
- **Fix.** After 5 s another thread continues the round, and that channel leaves the rounds until its sync returns. Only the requests that
  cover it wait. The protocol's own request covers all channels, so meanwhile each write starts a round by itself.
- **Rejected.** Failing the waiting requests: a disk that is merely slow would then refuse posts that it has stored.
- **Cost.** Up to eight blocked threads. The other channels wait 5 s once, and callbacks of different channels can then overtake each other.
- **Left open.** No post can be `stored` while a sync of `outbox` hangs, and [a hung sync of it or of `state`](hung-outbox-sync-stops-deliveries.md) stops acknowledgements; other members
  then take over as holders, as for a paused node. Closing the store waits for a hung sync.
- **Test.** `HungSyncTest`.

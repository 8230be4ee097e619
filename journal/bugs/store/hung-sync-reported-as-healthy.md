# A hung sync was reported as healthy, and blocked other channels' commands

- **Found by** the tester of fixes, a model: `storage/hung_sync_reported_as_healthy` and `hung_sync_blocks_commands`.
- **Cause.** A current channel never waited for a sync again, and the hang was reported once, which `doctor` forgets after 60 s.
  Roster and retention changes synced all channels, and the list of posts waited for each listed channel.
- **Fix.** A hung sync refutes `caughtUp`, and is reported every 30 s; so is one of `outbox` or `state`, for all channels. The changes sync their own
  channel and the device's files. The list stops waiting for a channel once its sync counts as hung.
- **Cost.** `caughtUp` is false during any sync that takes over 5 s.
- **Left open.** `baltic release` for one author changes several channels, and still waits for all.
- **Tests.** `HungSyncStateTest` and `HungSyncTest`. Only the script covers the roster and retention changes.

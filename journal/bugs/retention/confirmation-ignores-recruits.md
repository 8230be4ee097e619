# `set-retention` failed at once at a channel's only follower (fixed)

- **Found by:** A tester (a model), with `operator/set_retention_ignores_timeout`.
- **Showed as:** Exit code 1 after 1 s, for a policy that was saved a second later.
- **Cause:** The confirmation failed without a peer, before the recruitment.
- **Fix:** It waits for a peer while the node is connected. An extension waits only for its three holders.
- **Test:** `ShortSyncTest`.

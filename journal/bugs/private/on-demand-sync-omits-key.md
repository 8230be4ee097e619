# A sync did not wait for the key of an on-demand channel (fixed)

- **Found by:** A tester (a model), with `clients/on_demand_sync_omits_key`.
- **Showed as:** Each sync was complete, and each page was empty.
- **Cause:** The sync ignored channels that are not fetched.
- **Fix:** It waits for a delayed grant, and up to 5 s for a peer's statements while the channel is unreadable.
- **Test:** `ShortSyncTest`.

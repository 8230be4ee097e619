# Short syncs kept fetching an unfollowed channel (fixed)

- **Found by:** A tester (a model), with `short_syncs_fetch_unfollowed_channel`.
- **Showed as:** A metered phone stored 2 to 3 MB after its unfollow.
- **Cause:** Only a tick closed the channel.
- **Fix:** `syncChannels` closes such channels before it connects.
- **Test:** `ShortSyncTest`.

# `refollow_since_gap`

- **Found by:** The tester of the retention fixes, a model.
- **How it showed:** After an unfollow, a follow with `since` left the gap of [`former_replica_since_gap`](former-replica-since-gap.md).
- **Cause:** The earlier follow's value and its record of a raise outlived the unfollow.
- **Fix:** An unfollow resets both.
- **Cost:** The new follow fetches the whole backlog of the authors whose messages the device holds, unless it raises `since` afterwards.
- **Test:** `RaisedSinceTest#skipsNoBacklogBySinceOfSecondFollow`; the script `retention/refollow_since_gap`.

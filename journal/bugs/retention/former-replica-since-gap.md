# `former_replica_since_gap`

- **Found by:** The tester of the recorded load, a model, with the audit's seed 940103.
- **How it showed:** A former replica followed a channel for the first time, with `since`. Its stream had an author's oldest posts, and then skipped some without notice. So did a follower with an unchanged `since` that had old posts from a source that received them late (`unchanged_since_gap`).
- **Cause:** Every `since` added a floor above held messages, which is documented only for a raised one.
- **Fix:** The channel's state records a raise, and only then is such a floor added.
- **Cost:** A former replica, a device that follows again after a restart, and one that has lost `state` fetch the whole backlog of the authors whose messages they hold.
- **Test:** `RaisedSinceTest#skipsBacklogAboveHeldMessagesOnlyIfSinceWasRaised`; the script `retention/former_replica_since_gap`.

# The wait for a pruned post's new holders never ended

- **Found by** random history 22170685 (simulated). An author retried a pruned post, one of whose holders was revoked.
- **Cause.** The store dropped the post's row of holders during the wait. The post was unknown from then on, and the poll went on indefinitely.
- **Fix.** `SaveTracker` remembers up to 16,384 posts whose holders a client has requested. The seed passes with this change alone.
- **Test.** `PrunedOwnPostTest`.

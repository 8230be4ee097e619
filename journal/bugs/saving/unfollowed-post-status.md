# The status of an unfollowed channel's listed post was unavailable

- **Found by:** A tester, a model.
- **How it showed:** `getPostStatus` failed with `UNKNOWN_MESSAGE` for the channel and id that `getStoredPosts` had returned.
- **Cause:** The list names an unfollowed channel by its id, and the call hashed that id as a name.
- **Fix:** `getPostStatus` and `awaitSaved` accept the id of a channel that the store has, unless a followed channel has that name.
- **Cost:** None measured.
- **Test:** `UnfollowedPostStatusTest`.

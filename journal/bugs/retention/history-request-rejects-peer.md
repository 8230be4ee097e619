# A request for history and new posts rejected a correct peer

- **Found by:** A model, in a trace of `lowered_since_misses_fork`.
- **How it showed:** After a lower `since`, a follower closed its links for an "unrequested range". With a forked author it rejected all four holders, in virtual time.
- **Cause:** The history below a floor and the rest of that feed are claimed separately, so one request could have two spans of one author. A response's ranges are matched to the spans by author.
- **Fix:** A request has at most one span of each author.
- **Cost:** One more request.
- **Test:** `ExcludedHistoryTest#rejectsNoPeerThatServesHistoryAndNewPostsOfOneAuthor`.

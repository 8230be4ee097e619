# Repeat drops dependencies

- **Found by** a tester, a model. A device that has lost its store posts in one channel, retries an old post in a second,
  and posts there; readers get the last post before the first.
- **Cause:** FeedWriter.mayBeInFeed is false while the channel is `current`, also if no holder of the lost feed is in reach, so
  PostOrder.recordPost lets the retry alone carry the dependency on the other channel. A reader that has the original gives the retry no
  offset (FeedMatcher.placeMessages), so StreamMerger never sees that dependency, and the next post has none.
- **Fix:** `StoreStreams.readEntries` adds the dependencies of the repeats directly before a message on its branch. The author moves those
  of a dropped draft to the next draft in the outbox, or else resets `postIndex`.
- **Cost:** Index lookups for each message of a forked feed.
- **Test:** `RepeatedPostTest#successorOfARepeatWaitsForTheDependenciesOfTheRepeat`, and `scripts/bugs/record/repeat_drops_dependencies.py`.

# Read errors hid unsaved posts from `UNSAVED`

- **Found by** a tester, a model: `scripts/bugs/storage/read_error_hides_unsaved_posts.py`. The status showed no unsaved post, and
  retiring the author lost ten.
- **Cause.** Unreadable own messages leave the version vector, so `SaveCoverage` found no unsaved head. The channel was then closed and
  recorded as saved.
- **Fix.** While damage hides own messages above the last saved position, the channel stays open and is listed in `uncountedChannels`.
- **Cost.** With permanent damage and no other copy, the status keeps its `?`.
- **Test.** `SaveCoverageTest.listsChannelAsUncountedWhileUnsavedPostsAreUnreadable`.

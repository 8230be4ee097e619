# Retried post overtaken

- **Found by** a tester, a model. A device that has lost its store retries a saved post and then posts in another
  channel; a reader's device stream delivers the later post first.
- **Cause:** ChannelReader.findOffset resolves a dependency on a repeat to one offset, the maximum of the original's and that of the
  repeat's predecessor on its branch. StreamMerger.checkDependency tests only that offset, but the merger delivers branches independently,
  so the predecessor at the higher offset can be delivered while the original is still held.
- **Fix:** `findDependency` returns every offset that a dependency stands for, and the merger waits for all.
- **Cost:** None.
- **Test:** `RepeatedPostTest#dependencyOnARepeatWaitsForTheOriginalOnAnotherBranch`, and `scripts/bugs/record/retried_post_overtaken.py`.

# Forget-backlog keeps saved length

- **Found by** a tester, a model. An author and all holders of its posts in one channel lose their disks; `forget-backlog` at the author
  never frees the readers of its next post.
- **Cause:** the command erased the evidence, but `DependencyAuditor.lacksSavedPosts` still saw the published saved length, which each
  start reads again from a statement.
- **Fix:** the command stores that length as forgotten. Only a higher one prevents a release.
- **Cost:** one value in `state`. A forgotten post that turns up later can follow its successors. One case each of `PostOrderTest` and
  `RecoveredOrderTest` had required that no release follows the command, and now requires the release.
- **Test:** `LostDependencyTest#forgetBacklogReleasesPostThatAPublishedLengthCovers`, and `scripts/bugs/operator/forget_backlog_keeps_saved_length.py`.

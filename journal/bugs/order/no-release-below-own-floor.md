# Its own floor kept an author from releasing a lost post (open in part)

- **Found by** a tester, a model, in the recorded load 461003. A device stream held 66 messages for over 4 minutes, to the end of the run, with their author online.
- **Cause.** The restored author posted again in the lost post's channel, and pruned it within the audit's 60 s. `DependencyAuditor` took a dependency
  below its own floor as pruned, and signed no release. Readers get that floor only when they prune, and never after an eviction.
- **Fix.** Before each eviction, and each second under a retention policy, the auditor searches the log for its unresolved dependencies, and stores the tags of the absent ones in `absent-dependencies`.
  No floor resolves those. It does so only once the feed has continued after the loss, since a skipped backlog could otherwise hide a post that exists.
- **Left.** A dependency that the author recovers only after its floor has risen is not released. Tombstones cannot be searched by tag.
- **Tests.** `LostPostTest.authorReleasesLostPostBelowItsOwnFloor` and `…BelowItsPrunedFloor`, and the expected failure `authorReleasesLostPostThatItLearnsOfAfterAnEviction`.

| Option, by reasoning only | Why not |
| --- | --- |
| No floor resolves a recorded dependency | A reloaded draft records dependencies that are in the log. Their release would misorder saved posts. |
| The eviction waits for the audit | A phone whose processes last under 60 s would never evict. |
| A release that names the feed's present end | The later posts depend on the held one, so readers would wait in a cycle. |

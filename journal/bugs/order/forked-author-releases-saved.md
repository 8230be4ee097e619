# Forked author releases saved

- **Found by** a tester, a model. An author that has lost its store posts twice in a channel whose holders are offline,
  and then releases its earlier saved post there; readers get the dependent post of another channel first.
- **Cause:** DependencyAuditor.lacksSavedPosts compares the published saved length with Channel.getFeedEnd, the length of the longest
  branch. The new branch reaches that length without containing the saved post, so auditChannel signs the release.
- **Fix:** A saved dependency or saved length in a recovered header or statement is evidence of the own feed, so the author does not fork.
  That evidence has no tag: a fork that was signed before it arrived, and that is as long, still satisfies it.
- **Cost:** As in journal/bugs/order/fork-despite-evidence.md.
- **Test:** `RecoveredOrderTest#postWaitsForOwnMessagesThatARecoveredHeaderNames`, and `scripts/bugs/order/forked_author_releases_saved.py`.

# `later_dependency_not_evidence`

- **Found by:** The record tester, a model (`order/later_dependency_not_evidence`).
- **How it showed:** Two live headers named missing saved posts of another channel. With only the first post, the reader reported `caughtUp`.
- **Cause:** `DependencyEvidence` dropped a higher live dependency while the earlier one was missing, so that a busy author could not postpone its due time.
- **Fix:** It also keeps and writes the highest one, with its own due time. That becomes the candidate once the earlier one is resolved.
- **Cost:** One more entry in memory for each such author.
- **Test:** `DependencyEvidenceTest#keepsLaterDependencyOfALiveHeaderWhileAnEarlierOneIsMissing`.

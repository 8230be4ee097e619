# A dependency on the shorter branch of a fork is no evidence

- **Found by:** The order tester, a model: `scripts/bugs/order/forked_dependency_not_evidence.py`.
- **How it showed:** A reader with the longer branch was `caughtUp` with 2 of 3 saved messages, while it held a header that names the third.
- **Cause:** `DependencyReporter` and `DependencyEvidence` compared only the sequence number with the feed's length.
- **Fix:** Both use `Channel.lacksMessage`, which also searches for the tag.
- **Cost:** An index lookup for each range and named channel. If that branch is lost for good, readers are `behind` until a release or `forget-backlog`.
- **Limits:** Only the sequence number counts under retention, `since`, a floor or damage, where an absent tag may have been removed and would be false evidence,
  and once the feed is 1,024 messages past the dependency, because each state update may repeat the linear search.
- **Test:** `DependencyEvidenceTest#dependencyOnAShorterBranchIsEvidence`.
- **Later:** The tag is ignored only if a floor or damage covers that message (`dependencyOnAShorterBranchIsEvidenceUnderARetentionPolicy`). The limit of 1,024 was [removed too](../../decisions/dependency-evidence-without-limits.md). A higher dependency [no longer replaces](../../decisions/evidence-for-each-branch.md) one on another branch.

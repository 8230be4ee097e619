# `retire` lost the only copy of a retention policy

- **Found by** the tester of the operator's tools, a model: `operator/retire_loses_retention_off`. An offline node with an empty log had the only `--days 0`.
  `retire` exited with 0, and the members pruned by the earlier policy.
- **Cause.** `CopyTracker` required the policy only of a log with messages or floors.
- **Fix.** It always requires it.
- **Cost.** An empty channel with a policy needs three holders too, and `UNSAVED` can be `?` for it.
- **Test.** `PolicyChangeRetirementTest.emptyLogWaitsForCopiesOfItsPolicy`.

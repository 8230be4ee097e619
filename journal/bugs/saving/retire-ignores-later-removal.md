# `retire` ignored a removal that followed its acknowledgements

- **Found by** the tester of the operator's tools, a model: `operator/retire_ignores_later_removal`. An offline node reported that others held
  everything, and the removed member read a later post.
- **Cause.** `CopyTracker` kept its holders when the log gained a roster, a key or a retention policy.
- **Fix and cost.** Each such statement clears the holders, which must acknowledge again.
- **Limit.** An acknowledgement names no statement. One that is in flight from before the statement until the next request [counted for it](retire-counts-stale-acknowledgement.md).
- **Test.** `PrivateRetirementTest.laterRemovalNeedsNewAcknowledgements`.

# `retire` counted peers that had pruned before retention was turned off

- **Found by** the tester of the operator's tools, a model: `operator/retire_counts_pruned_holders`. `retire` exited with 0 on the only holder of ten posts.
- **Cause.** A peer acknowledges a head at or above its pruned floor, and `CopyTracker` took that for a copy of the feed. `UNSAVED` had the same mistake.
- **Fix.** While the policy is off, a peer counts only if its status has at least as many messages. Otherwise replicas are recruited, which fetch the history.
- **Cost.** That takes about 15 s more. Without three members that have not pruned those messages, `retire` exits with 1.
- **Still open.** Pruned peers still count in three cases. An exact rule needs the acknowledgement to state its floors, which is a wire change.

  | Case | Why counts do not decide it |
  | --- | --- |
  | The period was extended, and not turned off | Devices prune at different times, so counts differ without a loss. |
  | The retiring log has a floor from a peer or from `since` | It may count messages below that floor which no replica fetches, so the wait would not end. |
  | Peers have gained as many new messages, since the retirement began, as they have pruned | Their count is not lower. |
- **Test.** `PolicyChangeRetirementTest`; its expected failure is the first case.

The tester of this fix, a model, showed one remaining case on real processes: newer posts that a paused device lacks offset the pruned ones in the
count, and `retire` loses the old posts. `operator/retire_paused_counts_pruned_holders` is an expected failure. Comparing floors instead of counts was not tried.

The open cases are superseded by [what counts as a copy](../../decisions/what-counts-as-a-copy.md).

# `retire` never counted a paused member for a wholly pruned log

- **Found by** the tester of the operator's tools, a model: `operator/retire_pruned_log_paused_member`.
- **Cause.** [An earlier fix](retire-waits-for-paused-member.md) asked a paused peer only if the log had no floors.
- **Fix and cost.** It is also asked if its version vector, which covers the floors, is equal. That costs nothing.
- **Test.** `PrunedLogRetirementTest.pausedPeersWithSameFloorsCountUnlessTheyRetire`.

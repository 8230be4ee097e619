# A clock step during a restart counted as downtime

Found by reading, and shown by a tester, a model: `retention/unobserved_clock_step_prunes_early`. A time server moved all clocks 400 days ahead while the nodes
restarted, and all four holders deleted minute-old posts.

**Cause.** `HoldingClock` counted the wall time since the last run if neighbors agreed with the wall clock, and no two had observed a step.

**Fix.** Downtime counts only as far as boot clocks show it. The [decision](../../decisions/measured-downtime.md) has the rule and its costs.

**Tests.** `MeasuredDowntimeTest`, of whose 12 cases 6 failed before, and `RetentionClockSteps` in the random histories.

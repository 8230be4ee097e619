# Inherited dependency caught up

- **Found by** a model: `scripts/bugs/order/inherited_dependency_caught_up.py`. A reader with
  `since` held a message for a saved post of another channel, and reported `caughtUp` for that channel.
- **Cause.** Only the direct dependencies of newly appended headers were evidence. Three more cases had that cause, and failed in tests: a
  private channel, which headers name by an alias; a channel that is followed after the header has arrived; and a post that was saved
  only after it was named, which a saved length reports.
- **Fix.** A header marks which inherited dependencies are saved. `DependencyReporter` passes on those above a floor, resolves aliases,
  takes saved lengths from headers and statements, and scans the other open logs for a newly followed channel. `DependencyEvidence`
  remembers what `forget-backlog` has erased, since later headers and statements repeat it.
- **Cost.** Two bytes in a header with inherited dependencies. A new follow reads one message of each feed in the other open channels,
  and is not `current` before that ends; if the scan finds a missing message, not for three more seconds.
- **Not covered.** Saved lengths and dependencies on private channels have no timestamp, so they are no evidence in a channel that is
  itself followed with `since`. The scan reads no archive.
- **Test.** `CrossChannelEvidenceTest`, `FrontierChainTest`.
- **Later.** [The limits of `since` and of the scan were removed](../../decisions/dependency-evidence-without-limits.md).

# Saved dependency caught up

- **Found by** a tester, a model: `scripts/bugs/order/saved_dependency_caught_up.py`. A reader held a message for a
  saved post of another channel, and reported `caughtUp` for that channel.
- **Cause.** Only messages of the channel itself were evidence.
- **Fix.** Each appended range gives its saved dependencies to the followed channels that they name. `DependencyEvidence` stores those
  that stay missing and unoffered, unless `since` excludes them.
- **The objection** was that one faulty header keeps every follower `behind`. A signed head without predecessors already does that to the
  author's peers. A header reaches more devices, so revoking its author ends this evidence on all of them.
- **Cost.** If every holder of a named message is lost for good, each new follower of both channels needs `baltic forget-backlog`.
- **Not covered.** A private channel, which headers name by an alias, and a channel that is followed after the header has arrived.
- **Test.** `DependencyEvidenceTest`.

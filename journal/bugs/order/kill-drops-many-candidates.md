# A kill or power loss dropped the evidence of a delivered header

- **Found by** a tester, a model: `order/kill_drops_many_dependency_candidates`.
- **Cause.** `DependencyEvidence` left the write of over 16 candidates to the next tick, and the sync of fewer.
- **Fix.** New candidates are written as a delta at the start of the sync round that covers their header (`MessageStore.writeBeforeSync`), and within 20 ms in any case. The tick
  replaces the deltas with the whole value. Writing that in each round would have cost up to 1 MB a round.
- **Cost.** While headers name missing posts, the named channel's `state` joins each round. Release 0.2.0 ignores the deltas.
- **Left open.** A header that was not yet delivered can survive a stop without its candidate.
- **Test.** `DurableEvidenceTest`.

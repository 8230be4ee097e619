# `retire` omitted the messages below a floor from peers

- **Found by** a tester, a model: `operator/retire_omits_superseded_history`. With retention off, `retire` exited with 0 on the only holder of ten posts.
- **Cause.** A pruned floor from peers removes the lower branch from the version vector, and the handover requested only the vector's heads.
- **Fix.** The log lists those heads (`getSupersededHeads`). The handover and the archive's version include each that the current policy keeps.
- **Still open.** A recruit that has the peers' floor does not fetch that branch, so `retire` can exit with 1. No follower fetches it either. See [the plan](../../plans/superseded-heads.md).
- **Tests.** `RetirementHistoryTest`, and `RetainedCopyTest.retiringDeviceCopiesMessagesBelowAFloorThatItHasTakenFromPeers`.

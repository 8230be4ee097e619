# `retire` omitted the messages below a floor from peers

- **Found by** a tester, a model: `operator/retire_omits_superseded_history`. With retention off, `retire` exited with 0 on the only holder of ten posts.
- **Cause.** A pruned floor from peers removes the lower branch from the version vector, and the handover requested only the vector's heads.
- **Fix.** The log lists those heads (`getSupersededHeads`). The handover and the archive's version include each that the current policy keeps.
  A recruit fetches that branch, and acknowledges a handover only after it has checked the request's floors.
- **Still open.** A new follower does not fetch the branch: an expected failure in `RetainedCopyTest`.
- **Failed attempt.** In daaad0d9, `FloorServer` offered those heads, and `FloorNegotiator` fetched any position below a retained floor (`isBelowRetainedFloor`).
  With that fetch, history 88700280 gave `PRUNED` to a reader that had had every message. It passes without it, so both parts are undone. Where the gap is added is not traced; it is not `FloorGaps.addFloor`'s `isGap`.
- **Cost.** A handover's acknowledgement follows its next request, up to 1 s after the append.
- **Tests.** `RetirementHistoryTest`, and `RetainedCopyTest.retiringDeviceCopiesMessagesBelowAFloorThatItHasTakenFromPeers`.

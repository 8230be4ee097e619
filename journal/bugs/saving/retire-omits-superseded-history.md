# `retire` omitted the messages below a floor from peers

- **Found by** a tester, a model: `operator/retire_omits_superseded_history`. With retention off, `retire` exited with 0 on the only holder of ten posts.
- **Cause.** A pruned floor from peers removes the lower branch from the version vector, and the handover requested only the vector's heads.
- **Fix.** The log lists those heads (`getSupersededHeads`). The handover and the archive's version include each that the current policy keeps.
  `FloorServer` offers those heads to a peer that polls about a later position, and that peer fetches the branch. A holder acknowledges a handover only after it has checked the request's floors.
- **Cost.** A handover's acknowledgement follows its next request, up to 1 s after the append.
- **Tests.** `RetirementHistoryTest`, and `RetainedCopyTest.retiringDeviceCopiesMessagesBelowAFloorThatItHasTakenFromPeers`.

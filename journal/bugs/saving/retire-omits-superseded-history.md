# `retire` omitted the messages below a floor from peers

- **Found by** a tester, a model: `operator/retire_omits_superseded_history`. With retention off, `retire` exited with 0 on the only holder of ten posts.
- **Cause.** A pruned floor from peers removes the lower branch from the version vector, and the handover requested only the vector's heads.
- **Fix.** The log lists those heads (`getSupersededHeads`). The handover and the archive's version include each that the current policy keeps.
  `FloorServer` offers those heads to a peer that polls about a later position, and that peer fetches the branch. A holder acknowledges a handover only after it has checked the request's floors.
- **A false gap.** The followers' fetch was undone once, because history 88700280 then gave `PRUNED` to a reader that had had every message. A wiped author had the floor 167, and fetched its
  messages 1 to 166. Its next post merged 166 as the head of a fork. A member that had pruned 166 as an ancestor took that for a branch that it never held (`mergesUnheldBranch`).
  `OwnFeed` now merges no head that precedes a pruned floor from peers, as it never did if the branch came first. If that branch is a real fork, later posts are not ordered after it.
- **Cost.** A handover's acknowledgement follows its next request, up to 1 s after the append.
- **Tests.** `RetirementHistoryTest`, and `RetainedCopyTest.retiringDeviceCopiesMessagesBelowAFloorThatItHasTakenFromPeers`, `newFollowerGetsMessagesBelow…` and `wipedAuthorMergesNoBranchThatPrecedesItsFloor`.

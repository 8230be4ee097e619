# Evidence of a lost, unsaved message kept a reader behind

- **Found by** two models, in seeds 102 and 125 of `RandomFaultTest` (simulated). Both pass on
  c5910364. On 0a75293c, 10 of the first 600 seeds failed in this way.
- **Cause.** Since [the fix for a full disk](full-disk-false-caught-up.md), the signed head of every missing feed is evidence, also for
  a gap of one. A signature does not show that the message was saved. If it was not, and every device that had it lost its store, the
  reader stayed `behind` until `baltic forget-backlog`.
- **Fix.** `EvidenceWitnesses` stores, with such evidence, the author and each member that has served or offered the feed. The evidence is
  retracted when all of them have reported the same heads as the reader. It is final if the author states that the message was saved,
  or if peers have offered it for over 15 s: promise 2 forbids `caughtUp` without a saved message that was in reach for 30 s. None of the
  600 seeds fails in this way now.
- **Rejected.** Acknowledgements with the head: an author that crashes right after a save has published none, so their absence proves
  nothing. A timeout: promise 2 forbids it.
- **Cost.** At most 5 KiB of state. A reader still stays `behind` if one of those members never returns, since a saved message whose
  holders are away looks the same.
- **Tests.** `BacklogEvidenceTest#retractsOnlyRecentEvidenceThatItsAuthorAndHoldersHaveLost`, and
  `RandomFaultTest#readerCatchesUpAfterAnUnsavedMessageIsLost`.

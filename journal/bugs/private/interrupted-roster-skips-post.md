# A stream skipped a saved post by an incomplete roster

- **Found by** a tester, a model, with `access/interrupted_roster_skips_post`. A short connection brought a new member's post without
  its addition, and the reader's stream skipped the post 30 s later.
- **Cause:** `PrivateReader` took `caughtUp` for proof of a complete roster, although no carrier was in reach. A revoked author's post
  whose epoch was missing had the same fault.
- **Fix:** only the administrator decides by the timeout. Other members ask it, and wait for its statement (`SkipConfirmations`). The
  administrator may be restored or newly appointed, so nobody skips an unlisted author whose message decrypts.
  `releaseHeldMessages` now also skips an unlisted author at which a stream has waited.
- **Rejected:** requiring a completed comparison, since the reader recruits a replica and then compares with its own partial set. Trusting
  the header's roster version, since any device could forge it and stop the streams for good.
- **Cost:** a faulty non-member's message stops a member's streams for 60 s or more instead of 30 s, and until the administrator is online.
  A restored or newly appointed administrator that lacks both the addition and the key can still skip wrongly.
- **Tests:** `PrivateKeyDurabilityTest#streamWaitsForAnAdditionThatAnInterruptedComparisonHasOmitted`,
  `#restoredAdministratorSkipsNoAuthorThatHasTheKey` and `#outsidersPostIsReportedAfterAConfirmationOrSkippedByARelease`.

# A claim followed a postponed scan that left a candidate unresolved

- **Found by** a model that read the change, with a test on fake links. It was not run on real processes.
- **How it showed.** A channel was `caughtUp` for 0.7 s at the end of a backlog of 2,000 feeds. A header in another channel had named a missing saved post over 15 s before.
- **Cause.** The scan before a claim removed an author's fetched candidate, and only moved the next one into its place. Scans in each tick had already resolved it.
- **Fix.** That scan runs twice if there is a next candidate.
- **Test.** `DependencyEvidenceTest.claimsNothingIfAPostponedScanReplacesACandidateWithTheNext`. Its three cases fail without the fix.

# A lost side branch kept a reader behind

- **Found by** `RandomFaultTest`, seed 1, after a change of the fetch order.
- **Effect.** A reader stayed `behind` for ever on an unsaved message of a forked author that every disk had lost.
- **Cause.** Evidence was final for a whole feed. The author's saved sequence number, which belongs to one branch, made the other final too.
- **Fix.** A head at or below a feed's final evidence gets its own witnesses.
- **Left.** One such head for each feed, and a restart makes it final. Before the fix, 4 of 250 seeds failed with the old fetch order and 2 with the new.
- **Test.** `BacklogEvidenceTest#retractsLostSideBranchOfAFeedWithFinalEvidence`.

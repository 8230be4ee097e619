# A segment that was missing at the start left its channel `caughtUp`

- **Found by** a tester, a model: `operator/missing_segment_claims_caught_up`.
- **Cause.** Only the store's damage event made evidence, and an opening, which precedes the channel's session, sends none.
- **Fix.** Each new `ChannelCatchUp` takes the log's damaged feeds as evidence.
- **Test.** `DamageEvidenceTest.segmentThatIsMissingAtTheStartIsEvidence`.

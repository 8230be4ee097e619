# raised_floor_false_gap

- **Found by** the record tester, a model: `scripts/bugs/retention/raised_floor_false_gap.py`.
- **Effect.** Every read from the start got a 410, although no author had a gap.
- **Cause.** A feed with only a floor counted as one with messages.
- **Fix.** A raised floor of such a feed is treated like a new feed's, and its gap is leading. Treating lowered floors alike failed two tests: a reader with a cursor must still be told of those.
- **Cost.** None.
- **Test.** `PrunedPrefixTest#showsGapOfRaisedFloorToReaderFromStartOnlyAfterMessage`, `FloorReasonTest#marksNoGapForNewFollowerWhoseFloorIsRaisedBeforeFirstMessage`.

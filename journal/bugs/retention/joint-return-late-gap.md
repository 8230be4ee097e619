# joint_return_late_gap

- **Found by** the floors tester, a model, on 1b659fa6.
- **Effect.** Two absent followers linked first, and then got a later message before the 410.
- **Cause.** Only the first peer started the wait for floors.
- **Fix.** Every new peer does, until a recent message or gap is in the log. See [floor-reasons.md](../../decisions/floor-reasons.md).
- **Test.** `FloorReasonTest#marksGapFirstAlthoughFirstPeerHasBeenAbsentToo`.

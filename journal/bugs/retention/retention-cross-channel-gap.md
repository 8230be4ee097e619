# retention_cross_channel_gap

- **Found by** a tester, a model: `scripts/bugs/retention/retention_cross_channel_gap.py`.
- **Effect.** The device stream passed pruned posts of another channel without a 410.
- **Cause.** A gap took an offset only before its feed's next message.
- **Fix.** Rule 3 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `PrunedGapTest#reportsPrunedMessagesBeforeLaterOneOfAnotherChannel`.

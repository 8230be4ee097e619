# counter_version_off_order

- **Found by** the floors tester, a model, after the changes of [floor-reasons.md](../../decisions/floor-reasons.md).
- **Effect.** With policy versions 1 and 2 (off), a follower got ended messages after their successor.
- **Cause.** A version was taken for the time at which retention was turned off.
- **Fix.** A version far below the message's clock is a counter, and the message's age then decides.
- **Test.** `FloorReasonTest#keepsOrderIfVersionOfPolicyThatTurnsRetentionOffIsNoTime`.

# since_corrected_clock

- **Found by** a tester, a model: `scripts/bugs/retention/since_corrected_clock.py`.
- **Effect.** A `since` from a clock ten days ahead excluded later posts.
- **Cause.** Polls used the value as it was. One that a corrected clock shows to be over a day ahead now adds no floor.
- **Fix.** Rule 2 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#excludesNothingBySinceOfClockThatWasDaysAhead`.

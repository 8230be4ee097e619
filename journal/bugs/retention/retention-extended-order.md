# retention_extended_order

- **Found by** a tester, a model: `scripts/bugs/order/retention_extended_order.py`.
- **Effect.** After the period was extended, a reader got ended messages after a newer one.
- **Cause.** A sole witness's floor was judged by the current period only.
- **Fix.** Rule 5 of [floor-reasons.md](../../decisions/floor-reasons.md), which also has the costs and the rejected options.
- **Test.** `FloorReasonTest#deliversNoEndedMessageAfterItsSuccessorOncePeriodIsExtended`.

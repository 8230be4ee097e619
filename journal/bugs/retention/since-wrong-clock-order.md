# Since wrong clock order

- **Found by** a tester, a model: `scripts/bugs/order/since_wrong_clock_order.py`. Two messages above floors were
  delivered by their timestamps, one of which was an hour ahead.
- **Cause, fix and cost.** As in [journal/bugs/retention/since-hidden-dependency.md](since-hidden-dependency.md).
- **Test.** `FloorOrderTest#ordersMessagesAboveTwoFloorsAgainstTheirTimestamps`.

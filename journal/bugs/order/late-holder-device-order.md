# Late holder device order

- **Found by** the order tester, a model: `scripts/bugs/order/late_holder_device_order.py`. An author that had lost its store posted in one
  channel while it fetched its own feed in another, from a holder that had come late. The post preceded those messages.
- **Cause.** After its first comparison, a channel never delayed the others again.
- **Fix.** A `FeedWriter` counts as recovering whenever a peer offers own messages.
- **Cost.** Posts in all channels wait for that fetch. An unproven offer delays them by 40 s in total.
- **Test.** `RecoveredOrderTest#postWaitsForOwnMessagesThatALateHolderOffers`.

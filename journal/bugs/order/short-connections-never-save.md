# Short connections never save

- **Found by** the order tester, a model, as a regression of the fix in journal/bugs/order/wiped-author-device-order.md. A phone that connected for 8 s at
  a time, and followed one channel whose online followers were all behind, never sent a post in any channel.
- **Cause:** that channel's comparison was never conclusive, its 10 s timeout restarted with each connection, and all channels waited for it.
- **Fix:** other channels wait only while a carrier in reach is uncompared, and for 10 s of online time in total for each process.
- **Cost:** own messages that a peer obtains only after its comparison are not awaited by other channels.
- **Test:** `RecoveredOrderTest#shortConnectionSavesPostWhileAnotherChannelHasNoCurrentPeer`, and
  `scripts/bugs/order/short_connections_never_save.py`.

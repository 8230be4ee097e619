# An open on-demand channel caused traffic

- **Found by** a tester, a model, in Chromium.
- **How it showed:** Three fetches from a peer in 20 s.
- **Cause:** The reload for names and revocations, every 5 s, also read on-demand channels.
- **Fix:** Only a change of the status or a user's action reads one. An incomplete list is retried when the links change, and with a doubling delay.
- **Cost:** Names and revocations in such a list stay as they were until the next read.
- **Test:** `DashboardChannelIT.anIdleOnDemandChannelFetchesNoPage`

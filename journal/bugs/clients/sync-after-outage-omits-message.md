# A sync after a short outage omitted a saved post

Found by a tester, a model, on 3c98c371 (`clients/sync_after_outage_omits_message`). After an outage of 2 s, a sync reported `caughtUp` within 52 ms.

**Cause.** It polled the existing state, which stays `current` until a heartbeat is overdue. With no fetched channel it needed no link at all.

**Fix.** `RequestedComparison` compares anew, fetches what that reveals, and syncs it. The result also requires a link.

**Cost.** One round trip with each peer of each channel for a node that is already online. None for one that the call connects.

**Test.** `ShortSyncTest.syncAfterAnUnnoticedOutageFetchesTheMissedPost` and `syncWithoutFetchedChannelsWaitsForALink`.

# A slow source's fork was never fetched

- **Found by:** A model, in simulation. It was not run on real processes.
- **How it showed:** At 40 kbit/s, a follower requested one span of a side branch again and again, and had 1,529 of 2,002 messages after 10 minutes.
- **Cause:** Each response took 12 s, and a request's claims are released after 10 s. Only an unreleased claim advanced the `ForkResolver`.
- **Fix:** The first response for the resolver's present span advances it, even if it is late.
- **Cost:** None known.
- **Test:** `HistoryFetchTest#fetchesForkIfEachResponseArrivesAfterItsTimeout`.

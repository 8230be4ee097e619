# A busy digest's summaries starve its deltas

- **Found by:** A tester, a model.
- **How it showed:** With a summary of 160 KB that changed four times a second, no change crossed a 1 Mbit/s uplink in 40 s.
- **Cause:** Every summary was queued on the live lane, which precedes the bulk lane.
- **Fix:** `SummaryPacer` keeps only the latest large summary for each route, and pauses between rounds. In one run of the script,
  every change arrived within 9.5 s.
- **Cost:** A large summary may wait up to 7 s for the previous one to [the same peer](slow-peer-delays-digest.md).
- **Test:** `ApplicationDigestTest#queuesOneLargeSummaryAtATimeAndSendsTheLatest`.

# A full map never converges

- **Found by:** A tester, a model.
- **How it showed:** None of 1,000 updates of a map with 8,192 entries arrived.
- **Cause:** The request was 10 bytes above the limit.
- **Fix:** A request lists as many buckets as fit, and the others take turns.
- **Cost:** One more round trip for a full map.
- **Test:** `LastWriterWinsMapTest#updatesAFullMapWithinTheLimitOfARequest`.

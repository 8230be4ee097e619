# A plain read ends silently at a pruned gap

- **Found by:** A tester, a model, before this round.
- **How it showed:** A GET without `follow` returned a complete 200 that ended before messages which the device held.
- **Cause:** After the head, only the next request reports the gap.
- **Fix:** Partial: the response ends with the trailer `Baltic-Resume-Cursor`. Clients that hide trailers, such as `fetch`, must
  still ask again from their last cursor, so the script still fails.
- **Cost:** None. The HTTP clients of Java 17 and 25 each read 500 responses with a trailer from a mock without an error.
- **Test:** `PrunedStreamIT`.
- **Rejected:** By reasoning: a header must know the gap before the read, and neither the index nor the device stream can tell
  that without a scan. An error line or a missing last chunk breaks today's programs.

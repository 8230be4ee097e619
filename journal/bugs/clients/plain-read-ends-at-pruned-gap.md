# A plain read ends silently at a pruned gap

- **Found by:** A tester, a model.
- **How it showed:** A GET without `follow` returned a complete 200 that ended before messages which the device held.
- **Cause:** After the head, only the next request reports the gap.
- **Fix:** `GapScan` reads the stream ahead of the head, which then has `Baltic-Truncated: pruned`. A gap that the head has not
  announced closes the connection without the last chunk. The script now accepts the header, if the requests that it calls for
  return the 410 and the later messages.
- **Cost:** A non-empty read without `follow` reads up to 128 MiB twice. A program that ignores the header must still ask again.
- **Test:** `PrunedStreamIT`.
- **Rejected:** A trailer alone: `fetch` and the JDK's clients hide it. By reasoning: an error line, or a missing last chunk at
  every gap, breaks today's programs; and a resume cursor in the header is stale if retention moves during the read.

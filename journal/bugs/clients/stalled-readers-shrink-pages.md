# Stalled clients shorten other clients' pages

- **Found by:** A tester, a model.
- **How it showed:** With three stalled clients, a page had 16 of 50 messages.
- **Cause:** A page was cut to what unsent responses had left of the budget.
- **Fix:** `PageResponse` sends a page in parts, and only the parts depend on the budget.
- **Cost:** A page above 512 KiB is chunked and takes several reads.
- **Test:** `ApiServerTest#stalledClientsNeitherShortenNorDelayAPage`.

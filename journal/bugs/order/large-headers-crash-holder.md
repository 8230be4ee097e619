# Large headers exhausted a holder's heap

- **Found by:** A model, with `scripts/bugs/order/large_headers_crash_holder.py` on real processes.
- **How it showed:** 16 phones fetched 8,000 short messages of an author with 500 channels. Their holder exited with an `OutOfMemoryError` within 15 s.
- **Cause:** `RangeResult` limited a read by its payloads. Each header had 7 KB, so one part of a response was up to the whole log of 56 MB.
- **Fix:** It counts `MessageRange.getEncodedBytes`, so each part of a response is bounded. `CachedHeads` counts headers too.
- **Cost:** A holder computes the size of each served range once more.
- **Test:** `RangeResultTest`.

# Busy keys starve the others

- **Found by:** A tester, a model.
- **How it showed:** A small write never arrived behind ten busy values.
- **Cause:** A delta was filled in key order.
- **Fix:** It is filled with the requester's stalest keys first.
- **Cost:** A sort for each request.
- **Test:** `LastWriterWinsMapTest#busyKeysStarveNoOther`.
- **Rejected:** By reasoning: with the oldest write first, keys that are rewritten in a fixed order still starve the last of them.

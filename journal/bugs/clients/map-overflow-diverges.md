# Maps diverge at their limit

- **Found by:** A tester, a model.
- **How it showed:** Two devices that added keys while apart kept different ones for good.
- **Cause:** A merge dropped new keys at the limit, in their order of arrival.
- **Fix:** Only `put` refuses at 8,192. Merges keep 16,384, and beyond that the keys that sort first, on every device.
- **Cost:** A map can take twice the memory. Beyond 16,384 keys, accepted writes are evicted.
- **Test:** `LastWriterWinsMapTest#keepsTheKeysWithWhichTwoWritersExceedTheLimit`.

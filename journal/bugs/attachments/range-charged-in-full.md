# A range was charged as the whole attachment (fixed)

- **Found by:** A model as a tester, without a script.
- **Showed as:** A `Range` or `HEAD` of a large attachment evicted a cache that was 13% full.
- **Cause:** The table charged each entry by the size in its id.
- **Fix:** A partial file is charged by its written blocks, which the store counts from their paths.
- **Cost:** A start reads the paths of each partial file, at most 1.3% of its size, outside the protocol thread.
- **Test:** `AttachmentSpaceTest#rangeIsChargedForItsChunksAlsoAfterARestart`.

# A refused get deleted the fetched part (fixed)

- **Found by:** A model as a tester, with `clients/full_disk_discards_partial_download`.
- **Showed as:** A request for a cached range returned 507, and 50 MiB had to be fetched again.
- **Cause:** The scan required space for all missing blocks, and any failure closed the download and deleted its file.
- **Fix:** Each demand reserves only its own missing chunks, and fails alone.
- **Cost:** One more disk operation before the first request.
- **Test:** `AttachmentSpaceTest`: `rangeNeedsSpaceOnlyForItsChunksAndARefusalKeepsTheOthers`, `failedWriteKeepsTheFetchedChunks`.

# A large download made the get of a photo fail (fixed)

- **Found by:** A tester (a model), with `operator/large_download_starves_small_get`.
- **Showed as:** A 504 although the holders were linked. Forty parallel gets at 1 Mbit/s failed in the same way.
- **Cause:** The transfer that would end last got every request, and a get that waited for its turn counted that time as silence.
- **Fix:** `BackgroundRotation` serves the transfers in turn, and the timeout pauses while a download is queued. See [the design](../../decisions/attachment-scheduling.md).
- **Test:** `AttachmentSchedulingTest`.

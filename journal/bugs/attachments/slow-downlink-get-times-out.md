# A get at 64 kbit/s never progressed (fixed)

- **Found by:** A tester (a model), with `operator/slow_downlink_get_never_progresses`.
- **Showed as:** Every get failed with 504 at the full rate, and kept nothing.
- **Cause:** Three sources shared the downlink, and only a whole block counted as progress.
- **Fix:** The timeout pauses while bytes arrive from a source.
- **Cost:** A get whose source has died times out up to 2 s later.
- **Test:** `AttachmentSchedulingTest`.

# An attachment took half of a slow link during a catch-up (fixed)

- **Found by:** A tester (a model), with `operator/download_delays_catch_up`.
- **Showed as:** At 256 kbit/s, a backlog of 33 s missed 60 s.
- **Cause:** Attachments got every pipeline that the messages declined, and kept seconds of blocks queued. Their due bytes also lowered the number of sources for messages.
- **Fix:** A share of 5% while messages fill the downlink, and a queue of about 1 s. See [the design](../../decisions/attachment-scheduling.md).
- **Cost:** The first request to a source is one block, which adds a round trip to a photo's download.
- **Test:** `AttachmentSchedulingTest`.

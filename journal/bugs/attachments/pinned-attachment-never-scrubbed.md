# Nothing verified an unread pinned attachment (fixed)

- **Found by:** A model as a tester, with `storage/pinned_attachment_never_scrubbed`.
- **Showed as:** A damaged copy stayed damaged for days beside three intact ones, and was unreadable once it was the last.
- **Cause:** The daily pass covered only logs.
- **Fix:** `AttachmentScrubber` verifies what is due at each pruning run, from a stored position. `Repairs` stores each damaged id until it is repaired.
- **Cost:** Up to 256 MiB of reads a day, or a thirtieth of the durable bytes if that is more.
- **Test:** `AttachmentRepairTest`: `holderThatRunsTenMinutesAnHourRepairsEachUnreadAttachmentWithinADay`, `repairResumesAfterARestartAndBeforeTheNextPass`, `passWaitsForTheCatchUp`.

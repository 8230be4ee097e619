# Downtime never counted for an attachment that was recorded with an unconfirmed clock (fixed)

- **Found by:** A tester (a model), with `operator/unconfirmed_clock_retains_attachment`.
- **Showed as:** Ten days into a period of one day, a holder had pruned the post and kept its attachment.
- **Cause:** The record kept the confirmed time 0 of its first run.
- **Fix:** Each run limits the record's time by its own, with the rule of the logs' checkpoints (`Reading.limitReading`).
- **Cost:** One more write of such a record.
- **Test:** `AttachmentPeriodTest#downtimeCountsAfterAFirstRunWithAnUnconfirmedClock`.

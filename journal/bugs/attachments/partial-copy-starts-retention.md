# A partial or cached copy started the retention period (fixed)

- **Found by:** A tester (a model), with `operator/partial_copy_starts_retention`.
- **Showed as:** Under a period of one day, all three holders deleted an attachment two hours after `saved`.
- **Cause:** A pruning run recorded every file, whatever its role, and a pin did not change that record.
- **Fix:** Each receipt first removes its attachment from the record, durably (`HoldingPeriods`). A record has at most 1,024 attachments, so it also
  stays below the 1 MiB of a state value.
- **Cost:** One sync before the receipt, if the attachment had a record. The records of 0.2.0 may predate a receipt, so their periods start again
  once.
- **Test:** `AttachmentPeriodTest#periodStartsAtTheReceiptAfterACachedCopy` and `#periodStartsAgainWhenALateHolderCompletesTheSave`. No test has
  131,000 attachments.

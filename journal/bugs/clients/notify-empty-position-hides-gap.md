# After the loss of the store, `notify` missed evicted messages without a gap

- **Found by** a model; `clients/notify_empty_position_hides_gap` showed about 6,000 of 12,000 ids unreported.
- **Cause.** After `offset_mismatch` it stored an empty position. A read from the start skips evicted messages without an error.
- **Fix.** It takes the start's `Baltic-Cursor`, reports the gap, and then stores that cursor.
- **Rejected.** Storing the cursor before the report, as the finder suggested: a kill in between would lose the gap.
- **Test.** `NotifyIT.storesTheCursorOfANewEmptyLog`.

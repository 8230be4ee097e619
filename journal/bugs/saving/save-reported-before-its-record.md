# A saved post was `stored` again after a power loss

- **Found by** the recorded load runs, by a model; `record/power_loss_forgets_receipt` shows it. The documents described it as normal.
- **Cause.** `SaveTracker` reported a save at the third acknowledgement, and synced its record up to a second later. A refused write of the watermark was not noticed.
- **Fix.** The third acknowledgement only writes the record and advances the window. The post leaves the outbox after the sync, so the receipt, the status, the count and
  the list all change together. A failed write or sync is retried each second, in order, without the holders.
- **Same mistake.** Damage to a feed's last message hid the position that the watermark names, so all its predecessors were listed as unsaved. `SaveCoverage` now finds the last
  one whose holders the outbox has.
- **Cost.** One more sync before each `saved`; see the [measurements](../../decisions/report-only-what-is-durable.md).
- **Test.** `DurableSaveTest`. The record's checker has lost its excuses for posts, `stored_during_log_repair` among them.

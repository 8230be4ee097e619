# A post became `saved` by a holder that had been erased (fixed)

- **Found by:** A tester (a model), with `record/delayed_record_counts_erased_holder`.
- **Showed as:** After a write error in `outbox`, the post turned `saved` 10 s after the erasure. Release 0.2.0 kept it `stored`.
- **Cause:** A batch that waited for its record kept a copy of its holders, which a closed link did not change.
- **Fix:** Before a failed record is written again, a batch that has lost a holder collects acknowledgements again.
- **Test:** `DurableSaveTest`. It replaces a test that required the save after a disconnect.

A second tester showed the same with a hung sync (`record/hung_record_counts_erased_holder`). A record whose sync has taken over 1 s now needs its holders still linked.

That fix passed its script once and then failed. I guessed that a later acknowledgement refilled the batch. The cause was a *relayed* acknowledgement, which no closed link
withdraws. After a late sync each recorded holder now needs its own link, or has to acknowledge again; that completes the save without another sync, so that an author with a slow disk
and one link still saves. `SlowRecordTest` failed before. A process that ends between the sync and that check reports the recorded holders.

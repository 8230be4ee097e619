# A repeat made a recovered post unsaved again

- **Found by:** The recorded load, which a model wrote: `repeat_reports_stored`, `saved_regressed` and `stored_list` in 4 of 5 seeds.
- **How it showed:** An author with a new or restored disk reported a recovered post as `saved`, and as `stored` after a retry of its key.
- **The right answer:** A disk that has no acknowledgements reports `stored` until it has new ones. Once it has reported `saved`, only a
  revocation takes that back (S8, S15), and a repeat returns the original's state (O19).
- **Cause:** `Publisher.addPost` recognized a repeat only by the outbox, which does not know recovered messages. The new draft made the
  post pending. The same mistake elsewhere: the holders of recovered messages were written up to a second after `saved`, so a kill lost them.
- **Fix:** A repeat of a logged message that three holders cover adds no draft. `SaveTracker` writes the watermark as soon as such a batch is saved.
- **Cost:** One more lookup in the log's index for each post.
- **Test:** `RecoveredPostStateTest`, and `order/repeat_after_store_loss`.

# A refused pin or put emptied the cache (fixed)

- **Found by:** A model as a tester, with `operator/refused_pin_evicts_cache`.
- **Showed as:** A phone refused a pin, and then lacked its photos offline.
- **Cause:** Every failure for lack of space evicted and tried again, until the cache was empty. A running pin also counted against the cache quota.
- **Fix:** Only a read, repair or put evicts, and only if the cache covers the whole deficit. A running pin evicts nothing.
- **Cost:** A stream of unknown length still evicts as it goes.
- **Test:** `AttachmentSpaceTest`: `refusedPinEvictsNothing`, `putThatCannotFitEvictsNothing`, `pinEvictsNothingFromAFullCache`.

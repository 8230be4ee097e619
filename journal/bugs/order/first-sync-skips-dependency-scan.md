# A channel that was followed after the first short sync ignored that sync's headers (fixed)

- **Found by:** A tester (a model), with `order/first_short_sync_skips_dependency_scan`.
- **Showed as:** `caughtUp` with 0 of 1 saved messages, although a stored header named it.
- **Cause:** Only a tick ended the state in which a new store needs no scan.
- **Fix:** The first message or statement of another member ends it, and the scan's result is stored at once.
- **Test:** `DurableEvidenceTest`.

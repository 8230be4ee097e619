# A closed link dropped an attachment's placement (fixed)

- **Found by:** A model as a tester, with `operator/closed_delegate_drops_placement`.
- **Showed as:** An attachment stayed `stored` until a restart, or an erased holder was not replaced. The log had a `NullPointerException`.
- **Cause:** A regression of the holder lists. `Placement` read the clock twice. If it had advanced, a new delegate got no request until the next poll, and had no record when its link closed. Virtual time does not advance within a task, so no test saw it.
- **Fix:** The first request is always due.
- **Cost:** None. Such a save also starts a second earlier.
- **Test:** `AttachmentReceiptTest#savesAfterALinkClosesRightAfterItsSelection`, with a clock that advances at each reading.

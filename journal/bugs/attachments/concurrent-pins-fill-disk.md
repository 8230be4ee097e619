# Concurrent pins filled the margin of the disk (fixed)

- **Found by:** A model as a tester, with `operator/concurrent_pins_fill_disk`.
- **Showed as:** 11 MiB stayed free instead of 40, and the holder's own put failed.
- **Cause:** Each pin checked the free space alone. A pin that joined a read checked nothing.
- **Fix:** `SpaceLedger` counts all open reservations. Each pin needs its own, and each of its writes checks the margin.
- **Cost:** A stalled download keeps its reservation, so another one can be refused meanwhile.
- **Test:** `AttachmentSpaceTest`: `concurrentPinsLeaveTheMargin`, `pinThatJoinsAReadNeedsItsOwnMargin`.

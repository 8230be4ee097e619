# One faulty clock stops a member's writes

- **Found by:** A tester, a model.
- **How it showed:** After overwriting a value with the clock 2^56 - 1, none of its writes reached another member.
- **Cause:** The successor could be written but not read.
- **Fix:** `put` refuses a wall clock above 2^55, and a merge skips a clock above 2^55 plus the local time, so a successor is soon
  accepted everywhere.
- **Cost:** The successor of a clock at the limit waits for the receiver's clock.
- **Test:** `LastWriterWinsMapTest#aFaultyClockStopsNoLaterWrite`.

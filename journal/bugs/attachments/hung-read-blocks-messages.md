# A holder's hung attachment stopped a neighbor's catch-up (fixed)

- **Found by:** A tester (a model), with `storage/hung_attachment_sync_stops_catch_up`.
- **Showed as:** The neighbor had 0 of 2,000 saved messages after 70 s.
- **Cause:** The jobs of a link's bulk lane are served in order, and a block's read had no timeout.
- **Fix:** `BlockServer` refuses a job whose read takes 2 s, and further jobs of that attachment until the read returns. The timeout follows the last read up to 8 s, so that a slow disk still serves.
- **Test:** `AttachmentSchedulingTest`.

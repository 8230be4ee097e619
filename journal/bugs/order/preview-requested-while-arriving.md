# A preview was requested again while it was arriving (fixed)

- **Found by:** `DownlinkUseTest`, whose first seed began to fail after an unrelated change of timing.
- **Showed as:** 222 duplicate messages on a downlink of 2.5 Mbit/s, in the simulator. Two of 20 seeds had failed before, and three after.
- **Cause:** Only a whole frame restarted the preview's timer.
- **Fix:** Arriving bytes restart it too. Two of the 20 seeds still fetch over 100 duplicates, untraced.
- **Test:** `DownlinkUseTest`.

# A slow backlog limited a get on an idle downlink (fixed)

- **Found by:** A tester (a model), with `operator/slow_backlog_starves_get`.
- **Showed as:** 1.2 KB/s from holders at 512 kbit/s, on a downlink of 20 Mbit/s.
- **Cause:** The share of 5% was lifted only for a source above 1 Mbit/s, a condition that had gained almost nothing.
- **Fix:** That condition is deleted.
- **Test:** The script, which runs in CI.

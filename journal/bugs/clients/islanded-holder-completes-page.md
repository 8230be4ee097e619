# A holder on an island made a page `complete` (fixed)

- **Found by:** A tester (a model), with `network/islanded_holder_completes_page`.
- **Showed as:** An on-demand phone with a cellular link got a complete page with 0 of 20 messages.
- **Cause:** `PageFetcher` ignored that the holder's claim held only on its LAN.
- **Fix:** Such a holder completes no page for a device that may reach the fleet.
- **Test:** The script, which runs in CI.

# A visiting phone keeps a site from being `caughtUp` (open)

- **Found by:** A tester (a model), with `visiting_phone_withholds_caught_up`.
- **Cause:** Each new exit withdraws the LAN-only claims and restarts the entry of 12 s. Release 0.2.0 passes; the change stays, because it ended false claims.
- **Fix:** None has been tried. Each docstring suggests one.

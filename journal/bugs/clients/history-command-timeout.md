# `baltic history` abandoned a page that was still arriving (fixed)

- **Found by:** A tester (a model), with `clients/history_command_abandons_slow_page`.
- **Showed as:** "Read timed out" after 30 s at 128 kbit/s.
- **Cause:** The command had its own timeout, although only the node sees the page's progress.
- **Fix:** It waits for as long as the node answers status requests.
- **Test:** The script, which runs in CI.

# New commands failed against a running 0.2.0 node without naming the cause (fixed)

- **Found by:** A tester (a model), with `operator/commands_fail_on_earlier_node`.
- **Showed as:** Exit code 2 with "unknown parameter", as if the input were invalid.
- **Cause:** The commands use new parameters and routes, and the build still had the version 0.2.0.
- **Fix:** A refused request names both releases if they differ, and exits with 1.
- **Test:** The script, which runs in CI.

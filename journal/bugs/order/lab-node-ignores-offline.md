# `LabNode.start_process` ignored its arguments

- **Found by:** Testers, models, while they wrote scripts.
- **How it showed:** A node that was started with `offline=True` was online. `contacts` was ignored too.
- **Effect:** No result was wrong. Every script that passed `offline=True` uses `cluster.Node` or the audit's node, and none passed `contacts`.
  `retention_support.start_offline`, `record/forked_author_forgets_saved` and `record/run_load.py` added `--offline` through a shell wrapper.
- **Fix:** The override applies both arguments, and those three use it.
- **Test:** `start_offline` requires the state `offline`, so each script that calls it fails without the fix.

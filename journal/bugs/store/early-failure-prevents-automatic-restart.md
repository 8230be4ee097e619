# `node run` did not restart after the repair of a read-only disk

- **Found by** a model that tested the automatic restart; `storage/early_failure_prevents_automatic_restart` showed it on 3 of 4 nodes with a private channel.
- **Cause.** The command learns of a read-only store from `recentFailure`, in which a failed write of a roster file had replaced that reason.
- **Fix.** The reason for a read-only store takes precedence over later failures.
- **Test.** The script, which CI runs.

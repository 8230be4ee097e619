# `retire` succeeded on a status that was 10 s old

- **Found by:** The tester of the revocation fixes, a model. [The wait for revocations](retire-loses-revocation.md) caused it.
- **How it showed:** An application posted while the command waited for a link. The command exited with 0, with one post unsaved.
- **Cause:** It read the status before that wait.
- **Fix:** It reads the status last.
- **Cost:** None.
- **Test:** `operator/retire_uses_stale_status`, which CI runs.

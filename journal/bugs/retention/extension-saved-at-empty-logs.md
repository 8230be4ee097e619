# An extension was confirmed by members without any message (fixed)

- **Found by:** A tester (a model), with `operator/extension_saved_at_empty_logs`.
- **Showed as:** `set-retention` exited with 0 through a new follower, and the offline holders later pruned by the earlier period.
- **Cause:** Peers were compared with the node's own log, which was empty.
- **Fix:** No peer counts while the log is empty and a policy names an earlier one whose record the node lacks. Refusing every empty log was rejected: a new channel's policy would stay unsaved.
- **Cost:** In an empty channel whose earlier policy was only printed, or signed by 0.2.0, an extension stays unsaved until the first post. A new follower that has posted in isolation is not detected.
- **Test:** `PolicySavingTest`.

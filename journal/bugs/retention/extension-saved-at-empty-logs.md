# An extension was confirmed by members without any message (fixed)

- **Found by:** A tester (a model), with `operator/extension_saved_at_empty_logs`.
- **Showed as:** `set-retention` exited with 0 through a new follower, and the offline holders later pruned by the earlier period.
- **Cause:** Peers were compared with the node's own log, which was empty.
- **Fix:** No peer counts while the log is empty and a policy names an earlier one whose record the node lacks. Refusing every empty log was rejected: a new channel's policy would stay unsaved.
- **Cost:** In an empty channel whose earlier policy was only printed, or signed by 0.2.0, an extension stays unsaved until the first post. A new follower that has posted in isolation is not detected.
- **Test:** `PolicySavingTest`.

A second tester (a model) broke that fix both ways. One own post defeated it (`operator/extension_saved_after_own_post`), and a policy of 0.2.0, which has no record,
left an extension unsaved for ever (`operator/empty_log_never_saves_policy`). Now no peer counts while the node has had no earlier policy, lacks a named record, and the peer has no more messages than the node's own.
This replaces the cost above: the extension stays unsaved only at a sole author that has never had a policy, and whose earlier one has no record anywhere.
A node that has the earlier policy and has missed all posts is still open: `operator/extension_saved_with_earlier_policy`.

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

A node that had the earlier policy and had missed all posts still confirmed the extension (`operator/extension_saved_with_earlier_policy`). Now a peer with an empty log counts only after an unrevoked
holder of the last complete round has acknowledged (`PolicySavingTest`, which failed before). The stored mark of an unsaved round keeps those holders; 0.2.0 reads the longer mark as an unsaved statement.
In an empty channel whose three holders are all gone, an extension stays unsaved until the first post. I first applied the rule to logs with only own messages too. A sole author could then never
save an extension after its holders had left, which an existing test showed. A device with some messages cannot know that offline members have more.

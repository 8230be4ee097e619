# `set-retention` confirmed an extension that no holder had

Found by a tester, a model, with `retention/missed_extension_deletes_attachment`. The command exited with 0 while three holders were offline. They returned among themselves, and deleted a saved post and attachment by the earlier period.

**Cause.** One neighbor confirmed a policy, and it needed no log. `StatementSaver` counted three members, but also paused followers and empty recruits.

**Fix.** An applied policy counts only at current peers that hold the log, also after a restart. The command waits for three of them if it turns retention off, or if any known earlier period is no longer than the new one.
Comparing with the node's current policy alone was rejected: the repetition of a failed command would then exit with 0.
A first version also required the node's message count. `RetainedArchiveTest` showed that peers which had pruned earlier then never counted.

**Cost.** An extension exits with 1, after 25 s, in a fleet with fewer than four holders. **Left.** Holders that reach nobody with the extension still delete by the earlier period, also an attachment that only they hold.
A first period above 0 is no extension, and a node and a directory that have both missed every earlier policy cannot tell it from one.

**Tests.** `PolicySavingTest`. The script now requires exit code 1 without the holders, and the data after exit code 0.

# `restart_forgets_named_retry`

- **Found by:** The record tester, a model (`record/restart_forgets_named_retry`).
- **How it showed:** An author was restarted just after the save of a post that named a retry's draft. Readers held its posts in that channel indefinitely.
- **Cause:** The author releases only the dependencies in `DependencyAuditor.unresolved`, which only the next tick wrote. The saved post had left the outbox, so nothing restored the entry.
- **Fix:** New entries are written when a range is signed.
- **Cost:** One more write of that value for each signed range that follows a new unsaved dependency.
- **Limit:** As with the post order, the write survives a kill, and is synced by the next tick. A power loss before that can still lose it.
- **Test:** `CrossChannelEvidenceTest#deviceStreamDeliversSuccessorOfARetryWhoseAuthorIsRestarted`.

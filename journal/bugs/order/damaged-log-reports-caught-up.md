# Damaged log reports caught up

- **Found by** a tester, a model. A follower with a damaged message and no holder online reported `caughtUp`.
- **Cause:** damage only shortened the version vector, and only lost own messages counted as evidence.
- **Fix:** `ChannelSession.onLogDamaged` adds the length of each other author's damaged feed as evidence.
- **Cost:** the channel stays `behind` until the repair or `forget-backlog`, which a later report of the same damage undoes. The
  evidence is a length, so an intact branch that is as long satisfies it.
- **Test:** `BacklogEvidenceTest#staysBehindOnDamagedMessagesOfAnotherAuthor`, and `scripts/bugs/storage/damaged_log_reports_caught_up.py`.
